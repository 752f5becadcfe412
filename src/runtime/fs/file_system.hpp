// What a host's processes share of the file system.
#pragma once

#include "runtime/fs/locks.hpp"
#include "runtime/fs/node.hpp"
#include "runtime/fs/watches.hpp"

namespace slowlight::runtime {

struct Rivals;
struct SharedSegment;

struct FileSystem {
  Node* root = nullptr;
  Node* working_folder = nullptr;  // its path is that of its pins; the root holds only a link of that name
  // See surroundings.hpp. Each is filled when it is first needed.
  Node* levels[kDeepLevels] = {};  // from 1 up
  std::string_view real_folder;
  bool was_named[kDeepLevels + 1] = {};  // from 0 up
  bool has_gone_up = false;
  bool has_used_place = false;

  List<NodeFile, FileSystem> mapped_for_writing;  // a mapping keeps its file open
  Vector<Watch> watches{arena()};
  int moves = 0;  // numbers the renames, for watchers
  Locks locks;
  List<UnixSocket, FileSystem> abstract_sockets;
  List<Rivals> rivals;           // see poll/epoll.cpp
  List<SharedSegment> segments;  // see memory/shared_segments.cpp
  int segments_made = 0;
};

FileSystem& file_system();

// After a crash, with no process left. A real host has both in memory: what programs have put in /tmp, /run,
// /dev and /sys/fs/bpf, and System V's segments.
void empty_temporary_folders();
void remove_shared_segments();

}  // namespace slowlight::runtime
