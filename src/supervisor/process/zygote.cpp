#include "supervisor/process/zygote.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <cstring>
#include <vector>

#include "base/error.hpp"
#include "contract/abi.hpp"
#include "contract/port.hpp"
#include "supervisor/process/block.hpp"
#include "supervisor/process/machine.hpp"
#include "supervisor/process/raw.hpp"
#include "supervisor/process/runtime_image.hpp"
#include "supervisor/process/sandbox.hpp"

namespace slowlight::supervisor {
namespace {

// With fewer, the packets in flight fit the last-level cache.
constexpr uint32_t kStreamingHostsMin = 128;

Fd reopen_for_reading(const Fd& file) {
  return open_file(fmt::format("/proc/self/fd/{}", file.get()), O_RDONLY);
}

Fd make_executable_runtime(Mapped::Pages pages) {
  constexpr unsigned kExecutable = 0x10;  // MFD_EXEC, which kernels before 6.3 neither know nor need
  Fd file(memfd_create("slowlight-runtime", MFD_CLOEXEC | kExecutable));
  if (!file)
    file = Fd(or_throw(memfd_create("slowlight-runtime", MFD_CLOEXEC), "make the guest runtime's file"));
  write_all(file, runtime_image(), "the guest runtime");
  or_throw(ftruncate(file.get(), contract::abi::kCodeCopy.end()), "make the guest runtime's file");
  const Mapped code(file, contract::abi::kCodeCopy, pages);
  runtime_code().copy(code.data(), contract::abi::kCodeCopy.bytes);
  // A descriptor that can write would make the file busy.
  return reopen_for_reading(file);
}

// One serves every incarnation, since its huge page is slow to come by.
Fd executable_runtime(Mapped::Pages pages) {
  if (pages == Mapped::Pages::kHuge) {
    static const Fd huge = make_executable_runtime(pages);
    return reopen_for_reading(huge);
  }
  static const Fd small = make_executable_runtime(pages);
  return reopen_for_reading(small);
}

// A group of its own keeps the terminal's Ctrl-C away. It gets no environment and no other descriptor.
pid_t start_runtime(const Fd& runtime, const Fd& socket, pid_t group) {
  const Fd executable(or_throw(fcntl(runtime.get(), F_DUPFD_CLOEXEC, 3), "open the guest runtime"));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, socket.get(), contract::protocol::kSocketFd);
  posix_spawn_file_actions_adddup2(&actions, executable.get(), 1);
  posix_spawn_file_actions_addclosefrom_np(&actions, 2);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK);
  posix_spawnattr_setpgroup(&attributes, group);
  // A service manager sends the worker's notice to all its processes. Guests' own signals are not real ones.
  sigset_t blocked;
  sigemptyset(&blocked);
  sigaddset(&blocked, SIGTERM);
  posix_spawnattr_setsigmask(&attributes, &blocked);

  char name[] = "slowlight-zygote";
  char* const arguments[] = {name, nullptr};
  pid_t pid = 0;
  const int error = posix_spawn(&pid, "/proc/self/fd/1", &actions, &attributes, arguments, arguments + 1);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw_exhausted("start the guest runtime", error);
  return pid;
}

}  // namespace

ZygoteKit::ZygoteKit(const Path& blob_folder, CommonMemory common, uint32_t threads, uint32_t hosts)
    : executable(executable_runtime(Mapped::pages_for(hosts))),
      folder(open_file(blob_folder, O_PATH | O_DIRECTORY)),
      staging(reopen_for_reading(common.staging)),
      translations(reopen_for_reading(common.translations)),
      ruleset(may_use("landlock") ? confine_reading_to(folder) : Fd()),
      setup{uint64_t{threads} * contract::staging::kThreadBytes,
            threads,
            hosts >= kStreamingHostsMin && may_use("streaming"),
            gives_huge_pages_unasked(),
            may_use("dispatch"),
            has_protection_keys(),
            make_fence()} {}

Zygote::Zygote(const ZygoteKit& kit, pid_t group) {
  int ends[2];
  or_throw(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends),
           "make a socket for the guest runtime");
  socket_ = Fd(ends[0]);
  pid_ = start_runtime(kit.executable, Fd(ends[1]), group);
}

void Zygote::set_up(const ZygoteKit& kit, std::span<const Fd> doorbells) const {
  const int attached[] = {kit.folder.get(), kit.staging.get(), kit.translations.get(), kit.ruleset.get()};
  send(bytes_of(kit.setup), std::span(attached).first(kit.ruleset ? 4 : 3));

  std::vector<int> fds;
  for (const Fd& doorbell : doorbells) {
    fds.push_back(doorbell.get());
    if (fds.size() < contract::protocol::kFdsPerMessageMax && &doorbell != &doorbells.back()) continue;
    send("d", fds);
    fds.clear();
  }
  receive_answer("set up the guest runtime, which needs seccomp filters");
}

pid_t Zygote::spawn(const contract::protocol::Spawn& request, std::span<const int> attached) const {
  send(bytes_of(request), attached);
  return receive_answer("make a process");
}

void Zygote::send(ByteView message, std::span<const int> fds) const {
  alignas(cmsghdr) char control[CMSG_SPACE(contract::protocol::kFdsPerMessageMax * sizeof(int))] = {};
  iovec part{const_cast<char*>(message.data()), message.size()};
  const msghdr header{.msg_iov = &part,
                      .msg_iovlen = 1,
                      .msg_control = control,
                      .msg_controllen = CMSG_SPACE(fds.size_bytes())};
  cmsghdr* rights = CMSG_FIRSTHDR(&header);
  *rights = {CMSG_LEN(fds.size_bytes()), SOL_SOCKET, SCM_RIGHTS};
  memcpy(CMSG_DATA(rights), fds.data(), fds.size_bytes());
  // If the zygote has gone, its last answer says why.
  if (TEMP_FAILURE_RETRY(sendmsg(socket_.get(), &header, MSG_NOSIGNAL)) < 0 && errno != EPIPE) {
    throw_exhausted("pass descriptors to the guest runtime", errno);
  }
}

int Zygote::receive_answer(std::string_view action) const {
  int answer = 0;
  if (TEMP_FAILURE_RETRY(recv(socket_.get(), &answer, sizeof answer, 0)) != sizeof answer) {
    throw Error("cannot {}: the process that starts guests has died", action);
  }
  if (answer < 0) throw_exhausted(action, -answer);
  return answer;
}

}  // namespace slowlight::supervisor
