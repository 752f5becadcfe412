// What the rest of the runtime knows of BPF, which only Linux's stack has, with host.linux.bpf.
#pragma once

#include <cstdint>
#include <string_view>

namespace slowlight::runtime {

class File;

// Where objects are pinned: a scratch folder, which looks like Linux's file system for them.
inline constexpr std::string_view kBpfFolder = "/sys/fs/bpf";

// What uname() says then. libbpf gives it to programs as LINUX_KERNEL_VERSION.
inline constexpr std::string_view kReleaseWithBpf = "6.12.0-slowlight";

// Memory of the host's block that AF_XDP sockets use.
struct Umem {
  void* memory = nullptr;
  File* file = nullptr;  // which has it, and is held
  uint32_t holders = 0;
};

bool has_bpf();

// Lists `what` as unsupported, with the remedy.
void note_lack_of_bpf(std::string_view what);

// Once the kernel has booted.
void start_bpf();

// As NetworkStack::make_socket.
long make_xdp_socket(int type, int protocol, File*& made);

}  // namespace slowlight::runtime
