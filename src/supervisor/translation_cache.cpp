#include "supervisor/translation_cache.hpp"

#include <fcntl.h>
#include <sched.h>

#include <cstdlib>

#include "supervisor/process/raw.hpp"

namespace slowlight::supervisor {

namespace translation = contract::translation;

namespace {

// As much of it as the file has.
Bytes read_part(const Path& path, contract::Region part) {
  const uint64_t size = fs::file_size(path), offset = std::min(part.offset, size);
  Bytes bytes(std::min(part.bytes, size - offset), '\0');
  const ssize_t got =
      pread(open_file(path, O_RDONLY).get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
  if (or_throw(got, "read " + path.string()) != std::ssize(bytes))
    throw Error("cannot read all of {}", path.string());
  return bytes;
}

}  // namespace

TranslationCache::TranslationCache(FileCache& files, uint32_t threads)
    : files_(files),
      file_(make_shared_memory("slowlight-translations", translation::kCacheBytes)),
      memory_(file_, {0, translation::kCacheBytes}),
      users_(threads),
      known_steps_(threads),
      drop_odds_(strtoull(getenv("SLOWLIGHT_TEST_DROP_CACHE") ?: "0", nullptr, 10)),
      translator_(std::make_unique<translate::Translator>(memory_.data(), generation_)) {}

Bytes TranslationCache::serve(const translate::Asker& asker, ByteView message) {
  const auto request = from_bytes<translation::Request>(message.substr(0, sizeof(translation::Request)));
  const ByteView bytes = message.substr(sizeof request);
  if (request.kind != translation::Request::Kind::kStep) return ask_translator(asker, request, bytes);
  constexpr size_t kRepliesMax = 2048;
  KnownSteps& known = known_steps_[static_cast<unsigned>(sched_getcpu()) % known_steps_.size()];
  const std::lock_guard lock(known.lock);
  Bytes key(message);
  if (const auto found = known.replies.find(key); found != known.replies.end()) return found->second;
  if (known.replies.size() >= kRepliesMax) known.replies.clear();
  Bytes reply = ask_translator(asker, request, bytes);
  if (from_bytes<translation::Reply>(reply).entry != 0) known.replies.emplace(std::move(key), reply);
  return reply;
}

Bytes TranslationCache::ask_translator(const translate::Asker& asker, const translation::Request& request,
                                       ByteView bytes) {
  const auto read_blob = [&](BlobId blob, contract::Region part) {
    return read_part(files_.fetch(asker.host, blob), part);
  };
  const auto answer = [&] { return Bytes(bytes_of(translator_->serve(asker, request, bytes, read_blob))); };
  const std::lock_guard lock(lock_);
  if (request.generation != generation_) return Bytes(bytes_of(translation::Reply{}));
  try {
    if (drop_odds_ == 0 || drops_.below(drop_odds_) != 0) return answer();
  } catch (const translate::CacheFull&) {
  }
  empty();
  return Bytes(bytes_of(translation::Reply{}));  // void, as all of the last generation
}

void TranslationCache::empty() {
  std::vector<std::unique_lock<std::mutex>> all_paused;
  all_paused.reserve(users_.size());
  for (User& user : users_) all_paused.emplace_back(user.mutex);
  or_throw(fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, translation::kCacheBytes),
           "empty the cache of translated code");
  translator_ = std::make_unique<translate::Translator>(memory_.data(), ++generation_);
}

}  // namespace slowlight::supervisor
