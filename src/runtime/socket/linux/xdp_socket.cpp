// An AF_XDP socket, in Linux's copy mode.
#include <linux/if_xdp.h>
#include <sys/socket.h>

#include "runtime/fd/descriptors.hpp"
#include "runtime/memory/lent_pages.hpp"
#include "runtime/memory/memory_calls.hpp"
#include "runtime/memory/real_memory.hpp"
#include "runtime/sched/host.hpp"
#include "runtime/sched/program_priority.hpp"
#include "runtime/socket/linux/bpf_file.hpp"
#include "runtime/socket/linux/linux_stack.hpp"
#include "runtime/socket/socket.hpp"

namespace slowlight::runtime {
namespace {

Vector<Umem>& umems() { return own_stack().umems; }

Umem* umem_at(const void* memory) { return std::ranges::find(umems(), memory, &Umem::memory); }

long refuse(std::string_view what) {
  note_unsupported(what);
  return -EOPNOTSUPP;
}

long place_in_block(uint64_t address, uint64_t bytes, Umem& umem) {
  take_back_idle_pages(address, address + bytes);
  bool is_private = true;
  for (uint64_t at = address; at < address + bytes;) {
    const Mapping* part = current.space->find(at);
    if (!part || !(part->protection & PROT_WRITE)) return -EFAULT;
    is_private &= !part->shared;
    at = part->end;
  }
  if (is_private && bytes > kSharedBytesMax) return refuse("AF_XDP UMEM over 1 GiB");
  if (const long error = is_private ? lend_pages(address, address + bytes) : 0) return error;
  const Mapping& mapping = *current.space->find(address);
  const bool is_anonymous =
      mapping.shared && mapping.file->kind == FileKind::kOther && mapping.file->kernel_descriptor() < 0;
  const Backing backing =
      is_anonymous && address + bytes <= mapping.end ? backing_at(mapping, address) : Backing{};
  if (backing.bytes < bytes) return refuse("AF_XDP UMEM in a shared file, or partly in shared memory");
  umem = {backing.memory, mapping.file};
  return 0;
}

class XdpSocket final : public BpfFile {
 public:
  explicit XdpSocket(long fd) : BpfFile(FileKind::kLinuxSocket, fd) {}

  long take_socket_call() override {
    const Registers& registers = this_thread().registers;
    CallWords words;
    std::ranges::copy_n(registers.arguments, words.size(), words.begin());
    if (registers.rax == __NR_accept || registers.rax == __NR_accept4) return -EOPNOTSUPP;
    if (registers.rax == __NR_setsockopt && static_cast<int>(words[1]) == SOL_XDP &&
        static_cast<int>(words[2]) == XDP_UMEM_REG)
      return register_umem(GuestPtr<const void>(words[3]), std::max(static_cast<int>(words[4]), 0));
    if (registers.rax == __NR_bind) return bind(words);
    return forward(static_cast<long>(registers.rax), words);
  }

 private:
  long bind(const CallWords& words) {
    sockaddr_xdp address{};
    const bool shares = copy_from_guest(&address, GuestPtr<const void>(words[1]), sizeof address) &&
                        (address.sxdp_flags & XDP_SHARED_UMEM) != 0;
    const FileRef owner = shares ? file_at(static_cast<int>(address.sxdp_shared_umem_fd)) : FileRef();
    const long result = forward(__NR_bind, words);
    // The kernel has seen that it is one of these.
    if (result == 0 && owner) loan_ = static_cast<XdpSocket&>(*owner).loan_;
    return result;
  }

  long register_umem(GuestPtr<const void> guest, size_t given_bytes) {
    struct {
      uint64_t address, bytes, rest[2];
    } request{};
    given_bytes = std::min(given_bytes, sizeof request);
    if (!copy_from_guest(&request, guest, given_bytes)) return -EFAULT;
    if (request.address % kPageBytes != 0 || request.bytes == 0 || request.bytes > layout::kTop ||
        request.address > layout::kTop)
      return -EINVAL;
    Umem umem;
    if (const long error = place_in_block(request.address, page_ceil(request.bytes), umem)) return error;
    const Loan loan(*current.space->find(request.address));
    request.address = reinterpret_cast<uint64_t>(umem.memory);
    if (umem_at(umem.memory) == umems().end()) {
      umem.file->retain();
      umems().push_back(umem);
    }
    hold_umem(umem.memory);
    const long result = forward(__NR_setsockopt, words_of(0, SOL_XDP, XDP_UMEM_REG, &request, given_bytes),
                                {region_of(std::span(&request, 1))});
    release_umem(umem.memory);
    if (result == 0) loan_ = loan;
    return result;
  }

  Loan loan_;  // of its UMEM
};

}  // namespace

void hold_umem(void* memory) { ++umem_at(memory)->holders; }

void release_umem(void* memory) {
  Umem* umem = umem_at(memory);
  if (--umem->holders != 0) return;
  umem->file->release();
  umems().erase(umem - umems().begin());
}

long make_xdp_socket(int type, int protocol, File*& made) {
  if (!has_bpf()) {
    note_lack_of_bpf("AF_XDP");
    return -EAFNOSUPPORT;
  }
  if (!may_see_packets()) return -EPERM;
  if (program_priority() != 0)
    return refuse("AF_XDP in a program with a priority: write it in each frame's TOS instead");
  const long fd = library().call(__NR_socket, words_of(AF_XDP, type, protocol));
  if (fd < 0) return fd;
  made = new XdpSocket(fd);
  return 0;
}

}  // namespace slowlight::runtime
