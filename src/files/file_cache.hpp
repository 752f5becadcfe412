// The worker's side of the guests' file system: it asks the coordinator each question once, however many
// guests put it, and keeps the blobs in a folder from which their runtimes open them by name.
#pragma once

#include <sys/types.h>

#include <functional>
#include <map>
#include <mutex>

#include "base/ids.hpp"
#include "files/made_file.hpp"
#include "files/pin.hpp"

namespace slowlight {

// Carries a question to FileStore::answer and waits for the answer. Called from many threads at once.
// What it throws (a lost coordinator, an abort) passes through FileCache to the caller.
using FileSource = std::function<Bytes(ByteView question)>;

// The Pieces of a host's file at kFlowsPath or the like. Called from many threads at once.
using FlowsSource = std::function<void(HostId, std::string_view path, size_t first,
                                       const std::function<bool(ByteView)>& take)>;

// Spares the coordinator. Called from many threads at once, for different blobs. It calls `take` once, with
// what another worker holds as the blob if it has that, and `take` says whether the blob is then here.
using NearerSource = std::function<void(BlobId blob, const std::function<bool(std::optional<Bytes>)>& take)>;

// Safe to call from any thread. Make a new one for each coordinator: answers are kept in memory only, since
// those not yet committed may differ after a resume. Workers on one machine may share a blob folder.
class FileCache {
 public:
  // `flows` is empty if the experiment has no traffic.
  FileCache(const Path& blob_folder, FileSource source, FlowsSource flows, NearerSource nearer = {})
      : blobs_(blob_folder),
        source_(std::move(source)),
        flows_(std::move(flows)),
        nearer_(std::move(nearer)) {}

  // `paths_of` names a host's further files that `flows` makes. Call it before any guest is served.
  using PathsOf = std::function<std::vector<std::string>(HostId)>;
  void add_flow_lists(PathsOf paths_of) { further_lists_ = std::move(paths_of); }

  // Likewise. Longer lists are made as they are read.
  void store_lists_up_to(uint64_t bytes) { stored_bytes_max_ = bytes; }

  const BlobFolder& blobs() const { return blobs_; }

  // Answers a guest's FileRequest with a FileReply. Throws DecodeError if it is malformed.
  Bytes serve(HostId host, ByteView request);

  // Makes sure that a blob which `host` was told of is here, and returns its path.
  Path fetch(HostId host, BlobId blob);

  // Fetches the blobs of these pins and makes them durable: the second copy, for when the output folder is
  // lost.
  void keep(const Pins& pins);

  // Guests read the folder directly. This throws Error if a file that they were given has since been written
  // to or replaced, or, with `reads_all`, has other bytes for whatever reason.
  void check(bool reads_all, size_t threads = 1);

 private:
  struct Given {
    BlobId hash;
    ino_t inode = 0;
    int64_t modified_ns = 0;
  };

  // Computes each key's value once. Those who want the same key wait for it; others do not.
  template <class Key, class Value>
  class Memo {
   public:
    const Value& get(const Key& key, const auto& compute) {
      Slot& slot = slot_of(key);
      const std::lock_guard lock(slot.mutex);
      if (!slot.value) slot.value = compute();
      return *slot.value;
    }

    // Null if it has not been computed.
    const Value* find(const Key& key) {
      Slot& slot = slot_of(key);
      const std::lock_guard lock(slot.mutex);
      return slot.value ? &*slot.value : nullptr;
    }

   private:
    struct Slot {
      std::mutex mutex;
      std::optional<Value> value;
    };

    Slot& slot_of(const Key& key) {
      const std::lock_guard lock(mutex_);
      return slots_[key];
    }

    std::mutex mutex_;
    std::map<Key, Slot> slots_;
  };

  const Pin& pin(FileQuestion question, const std::string& path);
  Pieces pieces_of(HostId host, std::string_view path) const;
  std::vector<std::string> own_paths(HostId host) const;
  const MadeFile& flows_file(HostId host, std::string_view path);
  Bytes read(HostId host, const contract::FileRequest& request);
  bool obtain(BlobId blob);
  bool derive(BlobId blob, std::optional<HostId> host, std::string_view path);
  void watch(std::string_view name, BlobId hash);
  void provide(BlobId blob, std::optional<HostId> host);

  const BlobFolder blobs_;
  FileSource source_;
  FlowsSource flows_;
  PathsOf further_lists_ = [](HostId) { return std::vector<std::string>(); };
  uint64_t stored_bytes_max_ = UINT64_MAX;
  NearerSource nearer_;
  Memo<std::pair<FileQuestion, std::string>, Pin> pins_;
  Memo<std::pair<HostId, std::string>, MadeFile> flows_files_;
  Memo<BlobId, Bytes> small_blobs_;
  Memo<BlobId, bool> present_;  // checked against its hash since this cache was made

  std::mutex given_mutex_;  // guards the next
  std::map<std::string, Given> given_;
};

}  // namespace slowlight
