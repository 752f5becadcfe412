// The files that every host has whatever machine launched it: /dev, /proc, /sys, and the part of /etc that
// describes a machine. They are listed in tables, and become nodes only when a program looks for them.
#pragma once

#include "runtime/fd/file.hpp"
#include "runtime/fs/node.hpp"
#include "runtime/fs/printer.hpp"

namespace slowlight::runtime {

struct Thread;

// The folders on the way to `path` need no entry of their own.
struct Builtin {
  std::string_view path;
  NodeType type = NodeType::kGenerated;
  std::string_view text;                                     // a link's target, or a file that never varies
  void (*print)(Printer&) = nullptr;                         // a file about the host
  void (*describe)(Printer&, const Thread&) = nullptr;       // a file about one thread, or its process
  void (*describe_task)(Printer&, const Thread&) = nullptr;  // in a thread's own folder, if that differs
  long (*change)(Buffers&, Thread&) = nullptr;               // if that can be written
  Zone zone = Zone::kReadOnly;
  bool from_launcher = false;
  uint32_t device = 0;
  long (*open)(Node&, int flags, FileRef&) = nullptr;  // a file or device with a File of its own
  bool is_writable = change != nullptr;
  void (*print_numbered)(Printer&, int) = nullptr;  // a file about one of several like things
  int number = 0;
};

constexpr Builtin fixed_file(std::string_view path, std::string_view text) {
  return {.path = path, .text = text};
}
constexpr Builtin fixed_link(std::string_view path, std::string_view target) {
  return {path, NodeType::kLink, target};
}
constexpr Builtin printed_file(std::string_view path, void (*print)(Printer&)) {
  return {.path = path, .print = print};
}

// Linux's numbers.
enum DeviceNumber : uint32_t {
  kNull = 0x103,
  kZero = 0x105,
  kFull = 0x107,
  kRandom = 0x108,
  kUrandom = 0x109
};

// The tables' entries below this folder stand for those below every /proc/PID and /proc/PID/task/TID too.
inline constexpr std::string_view kOwnFolder = "/proc/self";
inline constexpr std::string_view kDescriptorFolder = "/proc/self/fd";
inline constexpr std::string_view kThreadFolder = "/proc/self/task";

std::span<const Builtin> layout_files();
std::span<const Builtin> machine_files();
std::span<const Builtin> core_files();
std::span<const Builtin> self_files();

// Null if `path`, which is `name` in `folder`, is not built in.
Node* make_builtin(const Node& folder, std::string_view path, std::string_view name);

struct Listed {
  std::string_view name;
  NodeType type;
};

// Adds the built-in entries of the folder at `path`, some more than once. Names may lie in `names`.
void list_builtins(std::string_view path, Vector<char>& names, Vector<Listed>& entries);

// Whether this folder is /proc or /dev, or is built in below them and not for scratch files.
bool is_kernel_folder(const Node& folder);

// Whether the nearest built-in folder, at or above this node, is the one at `path`.
bool lies_in_builtin(const Node& node, std::string_view path);

// Lists `name` in such a folder as unsupported, after `action`.
void note_kernel_file(std::string_view action, const Node& folder, std::string_view name);

void print_builtin(const Node& file, Printer& text);
uint64_t printed_bytes(const Node& file);

}  // namespace slowlight::runtime
