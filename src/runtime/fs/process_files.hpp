// What the file system keeps for a host and for each process, and what the process code and the loader call.
#pragma once

#include "runtime/fd/descriptors.hpp"

namespace slowlight::runtime {

struct Node;
struct FileSystem;

// A member of Host, named `files`.
struct HostFiles {
  FileSystem* system = nullptr;  // made on first use
  uint64_t last_inode = 1000;    // netstat overlooks a socket whose number has one digit
  uint64_t written_bytes = 0;
  uint64_t used_huge_pages = 0;
};

// A member of Process, named `files`.
struct ProcessFiles {
  Descriptors descriptors;
  Node* root = nullptr;     // as chroot left it
  Node* folder = nullptr;   // the working folder
  Node* program = nullptr;  // /proc/self/exe
  uint32_t umask = 022;
  uint32_t program_index = 0;     // as start() was told, here or in an ancestor
  std::string_view command_line;  // as it was at exec, for other processes to read in /proc

  // For the host's program number `index`, from 0: the working folder and the three standard streams.
  void start(uint32_t index);
  void fork_from(const ProcessFiles& parent);

  // Past the point of no return; also for the first program. Each of the arguments ends with a zero.
  void exec(File& new_program, std::string_view arguments);
  void exit();
};

// Of the calling process, who owns what it makes.
uint32_t effective_user();
uint32_t effective_group();

// Opens a program, a script or an ELF interpreter as execveat would. `path` is in the runtime's memory.
// Read it with read_exactly, and map it through File::backing. Returns 0 or a negated errno.
long open_program(int folder_fd, const char* path, int at_flags, FileRef& program);

// Reads into the runtime's own memory. Returns the count, which is short only at the end of the file.
long read_exactly(File& file, void* to, size_t size, uint64_t offset);

}  // namespace slowlight::runtime
