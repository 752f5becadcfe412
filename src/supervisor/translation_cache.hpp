// The worker's cache of translated code (contract/translation.hpp), which all its hosts run. It is no part of
// a checkpoint. When it is full it is emptied, and guests ask again for what they still need.
#pragma once

#include <memory>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "base/random.hpp"
#include "base/spin_lock.hpp"
#include "files/file_cache.hpp"
#include "supervisor/process/block.hpp"
#include "translate/translator.hpp"

namespace slowlight::supervisor {

// Safe to call from any thread.
class TranslationCache {
 public:
  TranslationCache(FileCache& files, uint32_t threads);

  const Fd& file() const { return file_; }

  // A thread holds this while any of its hosts runs, and never while it calls serve().
  [[nodiscard]] std::unique_lock<std::mutex> keep_for(unsigned thread) {
    return std::unique_lock(users_[thread].mutex);
  }

  // Answers the message of a Pause::kTranslate. Throws DecodeError if it makes no sense.
  Bytes serve(const translate::Asker& asker, ByteView message);

 private:
  struct alignas(64) User {
    std::mutex mutex;
  };

  // Answers to kStep, by message, which has the generation in it. A starting host asks for hundreds, and the
  // same as all others, so each core remembers them.
  struct alignas(64) KnownSteps {
    SpinLock lock;
    std::unordered_map<Bytes, Bytes> replies;
  };

  Bytes ask_translator(const translate::Asker& asker, const contract::translation::Request& request,
                       ByteView bytes);
  void empty();

  FileCache& files_;
  Fd file_;
  Mapped memory_;
  std::vector<User> users_;
  std::vector<KnownSteps> known_steps_;
  // SLOWLIGHT_TEST_DROP_CACHE=N has it emptied before one request in N.
  const uint64_t drop_odds_;

  SpinLock lock_;  // guards the rest
  Random drops_;
  uint64_t generation_ = 1;
  std::unique_ptr<translate::Translator> translator_;
};

}  // namespace slowlight::supervisor
