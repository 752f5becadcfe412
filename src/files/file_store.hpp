// The coordinator's side of the guests' file system: it applies the policy, pins every answer, and keeps a
// copy of each file that was read, so that the run can be resumed or replayed after the originals change.
#pragma once

#include <functional>
#include <mutex>

#include "files/pinner.hpp"

namespace slowlight {

// Safe to call from any thread.
class FileStore {
 public:
  // `originals` may be shared with other runs, and their launch is then the caller's to end.
  // `blob_folder` lies in the output folder. A new run has no `committed` pins, and pins its programs now.
  FileStore(FilePolicy policy, const Path& blob_folder, const Pins& committed = {},
            const std::shared_ptr<Originals>& originals = nullptr, const Pins& reserve = {});

  // For a new run that was given an earlier one's pins: copies that run's blobs, and pins the programs. The
  // rest is as for Pinner::stand_for.
  void take_over(const Path& blob_folder, Survey earlier);

  // A run's records have the name, size and hash of all that guests use, and its results follow from that. So
  // once the launch has copied a private file, or before a guest is told of one or of a private folder,
  // `output` and its sweep's folder are closed as that is. Guests have already `asked` for some.
  void guard_results(const Path& output, const Pins& asked = {});

  // As Pinner's.
  void on_fresh(std::function<void(const Path&)> tell);
  std::vector<std::string> pin_reserve(const std::vector<Path>& ways, uint64_t bytes_max);
  Path real_path(const std::string& path) const;
  bool has_stayed(const Path& then, const Path& now) const;

  // Their questions are answered afresh. Workers may still fetch their blobs.
  void forget(const Pins& pins);

  // As Originals'.
  void look_again();

  // The files' contents that are pinned so far.
  Pins contents() const;

  // Pins the answer, without counting it as a guest's question.
  Pin ask(FileQuestion question, const std::string& path);
  // The file that `path` leads to, through any links.
  BlobId content_at(const std::string& path);

  // Answers one question of a worker's FileCache. Both are opaque, and under 2 MiB. May read the disk.
  // Throws Error if a file has changed since launch, naming it: the run must abort with that reason.
  Bytes answer(ByteView question);

  // The pins made or first asked for since the last call, whose blobs are durable on return. Call it once an
  // epoch's segments are in, and commit the result with them, in both places: the worker passes it to
  // FileCache::keep.
  Pins take_new_pins();

  // After the output folder was lost: gets each committed blob back from its original if that is unchanged,
  // or else from `copies`, which gives a whole, undamaged blob or nothing. Throws Error, naming a file that
  // nobody has.
  void recover_blobs(const std::function<std::optional<Bytes>(BlobId)>& copies);

  // Lays out all that is pinned below `root`, as links to the blobs: the files as a debugger must see them.
  void write_tree(const Path& root) const;

  // From now on, every file with the same bytes as the one at `path` has these instead. False if none is
  // there.
  bool substitute(const std::string& path, ByteView bytes);

 private:
  const Pin& pin(FileQuestion question, const std::string& path);
  Bytes piece(BlobId blob, uint32_t index);
  void close_results_like(const Pin& pin) const;

  const BlobFolder blobs_;
  const std::shared_ptr<Originals> originals_;
  mutable std::mutex mutex_;  // guards all that follows
  bool owes_survey_ = false;  // to the run's record
  Pinner pinner_;
  std::map<std::pair<BlobId, uint32_t>, Bytes> pieces_;
  size_t piece_bytes_ = 0;
  std::set<const Pin*> asked_;
  Pins newly_asked_;
  std::vector<Path> results_;
};

}  // namespace slowlight
