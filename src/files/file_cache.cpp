#include "files/file_cache.hpp"

#include <algorithm>

#include "base/side_by_side.hpp"
#include "files/survey.hpp"
#include "files/transfer.hpp"

extern "C" const char slowlight_provider_begin[], slowlight_provider_end[];

namespace slowlight {
namespace {

// It is part of the emulated device, as the runtime is. So it is never sent or committed.
constexpr std::string_view kProviderPath = "/slowlight/libextended-rdmav34.so";
ByteView provider_image() { return {slowlight_provider_begin, slowlight_provider_end}; }
const Pin& provider_pin() {
  static const Pin pin{
      .kind = EntryKind::kFile, .size = provider_image().size(), .blob = blob_id(provider_image())};
  return pin;
}

Bytes reply_for(const Pin& pin, bool is_made = false) {
  Bytes reply(sizeof(contract::FileReply), '\0');  // zeroed, padding too: it is copied into the host's block
  auto* fields = reinterpret_cast<contract::FileReply*>(reply.data());
  fields->kind = pin.kind;
  fields->is_made = is_made;
  fields->size = pin.size;
  fields->blob = pin.blob;
  fields->modified_s = pin.modified_s;
  fields->mode = private_mode(pin);
  return fields->mode != 0 ? reply : reply + pin.link_target;
}

}  // namespace

const Pin& FileCache::pin(FileQuestion question, const std::string& path) {
  if (path == kProviderPath) return provider_pin();
  return pins_.get({question, path},
                   [&] { return decode<Pin>(source_(encode(Question{.kind = question, .path = path}))); });
}

// False if the coordinator does not have it either.
bool FileCache::obtain(BlobId blob) {
  bool is_here = false;
  const auto take = [&](std::optional<Bytes> bytes) {
    if (blobs_.holds(blob)) return is_here = true;  // by a worker that shares the folder
    if (!bytes || blob_id(*bytes) != blob) bytes = download(blob, source_);
    if (bytes) blobs_.start_flushing(blobs_.put(*bytes));
    return is_here = bytes.has_value();
  };
  nearer_ ? nearer_(blob, take) : void(take(std::nullopt));
  return is_here;
}

bool FileCache::derive(BlobId blob, std::optional<HostId> host, std::string_view path) {
  if (!host || !flows_) return false;
  if (flows_file(*host, path).pin().blob != blob) return false;
  if (!blobs_.holds(blob)) store_pieces(pieces_of(*host, path), blobs_);
  return true;
}

// `host` may want a file of its flows back, having been restored here. Nobody else has that, and asking for
// it would cost each host two round trips. Its paths come last, since they may be dear to find.
void FileCache::provide(BlobId blob, std::optional<HostId> host) {
  present_.get(blob, [&] {
    const auto gives = [&](std::string_view path) { return derive(blob, host, path); };
    if (blob == provider_pin().blob && !blobs_.holds(blob)) blobs_.put(provider_image());
    if (!blobs_.holds(blob) && !gives(kFlowsPath) &&
        !(host && std::ranges::any_of(further_lists_(*host), gives)) && !obtain(blob) && !gives(kPathsPath) &&
        !gives(kDetoursPath)) {
      throw Error("the run's copy of a file ({}) is missing or damaged in the output folder",
                  blob.name().data());
    }
    watch(blob.name().data(), blob);
    return true;
  });
}

void FileCache::watch(std::string_view name, BlobId hash) {
  const struct stat status = status_of(blobs_.folder() / name);
  const std::lock_guard lock(given_mutex_);
  given_.emplace(name, Given{hash, status.st_ino, ns_of(status.st_mtim)});
}

void FileCache::check(bool reads_all, size_t threads) {
  const std::lock_guard lock(given_mutex_);
  std::vector<const decltype(given_)::value_type*> files;
  for (const auto& file : given_) files.push_back(&file);
  const auto check_file = [&](size_t index) {
    const auto& [name, given] = *files[index];
    const Path path = blobs_.folder() / name;
    const struct stat status = status_of(path);
    if (status.st_ino != given.inode || ns_of(status.st_mtim) != given.modified_ns ||
        (reads_all && blob_id_of_file(path) != given.hash))
      throw Error("its copy of a file that guests read was damaged: {}", path.string());
  };
  side_by_side(files.size(), check_file, reads_all ? threads : 1);
}

Pieces FileCache::pieces_of(HostId host, std::string_view path) const {
  return std::bind_front(std::cref(flows_), host, path);
}

std::vector<std::string> FileCache::own_paths(HostId host) const {
  if (!flows_) return {};
  std::vector<std::string> paths = further_lists_(host);
  paths.emplace(paths.begin(), kFlowsPath);
  for (const std::string_view path : {kPathsPath, kDetoursPath}) paths.emplace_back(path);
  return paths;
}

// Derived from the experiment on the spot, and so never sent or committed.
const MadeFile& FileCache::flows_file(HostId host, std::string_view path) {
  return flows_files_.get({host, std::string(path)},
                          [&] { return MadeFile(pieces_of(host, path), stored_bytes_max_, blobs_); });
}

// A host that has been restored here goes on reading a list of which this cache has not heard.
Bytes FileCache::read(HostId host, const contract::FileRequest& request) {
  if (request.bytes > contract::kSmallBlobBytesMax)
    throw DecodeError("h{} asked for too much of a file", host);
  for (const std::string& path : own_paths(host)) {
    const MadeFile* own = request.is_made ? &flows_file(host, path) : flows_files_.find({host, path});
    if (own && own->pin().blob == request.blob && own->needs_no_blob())
      return own->read(pieces_of(host, path), request.offset, request.bytes);
  }
  if (request.is_made) throw Error("h{} was given another list of flows than this machine makes", host);
  const Bytes& whole = small_blobs_.get(request.blob, [&] {
    Bytes bytes = read_file(fetch(host, request.blob));
    if (bytes.size() > contract::kSmallBlobBytesMax) throw DecodeError("h{} asked for too long a file", host);
    return bytes;
  });
  return whole.substr(std::min(request.offset, whole.size()), request.bytes);
}

Bytes FileCache::serve(HostId host, ByteView request) {
  contract::FileRequest fields{};
  Decoder(request).read(&fields, sizeof fields);
  const ByteView path = request.substr(sizeof fields);
  if (fields.question == FileQuestion::kBytes) return reply_for({}) + read(host, fields);
  if (fields.question == FileQuestion::kBlob) {
    provide(fields.blob, host);
    return reply_for({.blob = fields.blob});
  }
  if (fields.question > FileQuestion::kBlob || path.size() >= contract::kPathBytesMax) {
    throw DecodeError("h{} made a malformed request for a file", host);
  }
  if (std::ranges::count(own_paths(host), path) != 0) {
    const MadeFile& file = flows_file(host, path);
    return reply_for(file.pin(), file.is_made_as_read());
  }
  return reply_for(pin(fields.question, std::string(path)));
}

Path FileCache::fetch(HostId host, BlobId blob) {
  provide(blob, host);
  return blobs_.path(blob);
}

void FileCache::keep(const Pins& pins) {
  const std::vector<BlobId> blobs = blobs_of(pins);
  for (const BlobId blob : blobs) provide(blob, std::nullopt);
  blobs_.make_durable(blobs);
}

}  // namespace slowlight
