// Advisory locks: flock, and fcntl's on ranges. A host has few, so one list holds them all.
#pragma once

#include <fcntl.h>

#include "runtime/fs/node.hpp"

namespace slowlight::runtime {

class NodeFile;

// A process, for F_SETLK; or an open file, for F_OFD_SETLK and flock.
struct LockOwner {
  static LockOwner of_process() { return {current.process->pid, nullptr}; }
  static LockOwner of(const NodeFile& file) { return {-1, &file}; }
  bool operator==(const LockOwner&) const = default;

  int pid;
  const NodeFile* file;
};

struct Lock {
  const Node* node;
  LockOwner owner;
  uint64_t start;
  uint64_t end;
  short type;     // F_RDLCK, F_WRLCK, or in a request F_UNLCK
  bool by_flock;  // the two kinds do not see each other
};

class Locks {
 public:
  // Null if `wanted` could be taken.
  const Lock* obstacle(const Lock& wanted) const;

  // Replaces what the owner holds in that range. Returns 0, -EAGAIN, -EDEADLK, or a signal's error.
  long set(const Lock& wanted, bool may_wait);

  void release_all(const Node& node, LockOwner owner);

 private:
  struct Request : ListNode<> {
    explicit Request(const Lock& lock) : lock(lock) {}
    const Lock& lock;
  };

  void add(const Lock& lock);
  bool would_deadlock(const Lock& wanted) const;

  Vector<Lock> locks_{arena()};
  List<Request> waiting_;
  WaitQueue released_;
};

bool is_lock_command(int command);
long lock_command(NodeFile& file, int command, GuestPtr<struct flock> guest);

}  // namespace slowlight::runtime
