// What a host's processes share of the file system.
#pragma once

#include "runtime/fs/locks.hpp"
#include "runtime/fs/node.hpp"
#include "runtime/fs/watches.hpp"

namespace slowlight::runtime {

struct Rivals;

struct FileSystem {
  Node* root = nullptr;
  Node* working_folder = nullptr;
  std::string_view outer_folder;  // where ".." leads from the working folder; empty until first asked
  std::optional<bool> is_deep;    // whether kDeepWorkingFolder is in use; likewise
  List<NodeFile, FileSystem> mapped_for_writing;  // a mapping keeps its file open
  Vector<Watch> watches{arena()};
  int moves = 0;  // numbers the renames, for watchers
  Locks locks;
  List<UnixSocket, FileSystem> abstract_sockets;
  List<Rivals> rivals;  // see poll/epoll.cpp
};

FileSystem& file_system();

}  // namespace slowlight::runtime
