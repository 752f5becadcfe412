// The net effect of one epoch on a host's files. Bytes that are overwritten, cut off or removed within the
// epoch are forgotten at once, so memory follows what the files hold and not what was written to them.
//
// Which operations come out depends on where epochs end. The files that they lead to do not.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "results/records.hpp"

namespace slowlight::supervisor {

class FileChanges {
 public:
  explicit FileChanges(HostId host) : host_(host) {}

  // As a FileOp. An append's `offset` is the file's size, or less if it goes on from the last one.
  // A file is created before it is written. A rename follows the removal of what it replaces.
  void add(FileOp::Kind kind, std::string_view path, uint64_t offset, ByteView data);

  // Appends operations with the same effect, and starts afresh. There is at least one if any was added.
  void move_to(std::vector<FileOp>& ops);

 private:
  struct File {  // or a folder, or a link
    uint64_t known_end() const;
    void write(uint64_t offset, ByteView data);
    void resize(uint64_t bytes);

    bool is_new = false;  // no earlier epoch or operation in order has left it in the output
    FileOp::Kind made_by = FileOp::Kind::kCreate;
    uint32_t mode = 0;               // if it was given one
    Bytes target;                    // of a link
    std::optional<uint64_t> cut;     // the least size that it was given
    uint64_t size = 0;               // the last
    std::map<uint64_t, Bytes> runs;  // by offset; they do not overlap
  };
  using Files = std::map<std::string, File, std::less<>>;

  void add_in_order(FileOp::Kind kind, std::string_view path, ByteView data);
  void keep_folder_of(std::string_view path);
  void note_folders_made_for(std::string_view path);
  bool is_new(std::string_view path) const;

  HostId host_;
  std::vector<FileOp> in_order_;  // streams, and what removes or renames earlier files
  Files files_;                   // by the names that they have after all of those
};

}  // namespace slowlight::supervisor
