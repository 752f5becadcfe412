#include "supervisor/process/sandbox.hpp"

#include <fcntl.h>
#include <linux/landlock.h>
#include <seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <csignal>
#include <memory>

#include "base/check.hpp"
#include "base/error.hpp"

namespace slowlight::supervisor {
namespace {

scmp_arg_cmp equal(unsigned argument, uint64_t value) { return {argument, SCMP_CMP_EQ, value}; }

}  // namespace

contract::protocol::Filter make_fence() {
  const std::unique_ptr<void, decltype(&seccomp_release)> rules(seccomp_init(SCMP_ACT_ERRNO(EPERM)),
                                                                seccomp_release);
  CHECK(rules && seccomp_attr_set(rules.get(), SCMP_FLTATR_ACT_BADARCH, SCMP_ACT_ERRNO(ENOSYS)) == 0);
  const auto allow = [&](int call, std::initializer_list<scmp_arg_cmp> conditions = {}) {
    CHECK(seccomp_rule_add_array(rules.get(), SCMP_ACT_ALLOW, call, conditions.size(), conditions.begin()) ==
          0);
  };

  // The kernel skips the filter for a call that is allowed whatever its arguments, as those of a hand-off
  // are.
  for (int call : {SYS_read, SYS_write, SYS_pread64, SYS_close, SYS_futex, SYS_mmap, SYS_munmap, SYS_mprotect,
                   SYS_pkey_mprotect, SYS_mremap, SYS_mincore, SYS_sysinfo, SYS_rt_sigreturn,
                   SYS_rt_sigprocmask, SYS_sigaltstack, SYS_restart_syscall, SYS_getppid, SYS_exit_group}) {
    allow(call);
  }
  allow(SYS_madvise, {{2, SCMP_CMP_LT, MADV_HWPOISON}});
  allow(SYS_openat, {equal(0, contract::protocol::kBlobFolderFd), equal(2, O_RDONLY)});
  allow(SYS_recvmsg, {equal(0, contract::protocol::kSocketFd)});
  allow(SYS_clone, {equal(0, contract::protocol::kCloneFlags)});
  allow(SYS_prctl, {equal(0, PR_SET_PDEATHSIG), equal(1, SIGKILL)});
  allow(SYS_prctl, {equal(0, PR_SET_SYSCALL_USER_DISPATCH), equal(1, PR_SYS_DISPATCH_ON)});
  allow(SYS_prctl, {equal(0, PR_SET_NAME)});

  const Fd file(or_throw(memfd_create("fence", MFD_CLOEXEC), "make the seccomp filter"));
  CHECK(seccomp_export_bpf(rules.get(), file.get()) == 0);
  contract::protocol::Filter filter{};
  const ssize_t bytes = pread(file.get(), filter.instructions, sizeof filter.instructions, 0);
  CHECK(bytes > 0 && static_cast<size_t>(bytes) < sizeof filter.instructions);
  filter.length = bytes / sizeof(sock_filter);
  return filter;
}

Fd confine_reading_to(const Fd& folder) {
  const landlock_ruleset_attr handled{LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_READ_DIR};
  Fd ruleset(static_cast<int>(syscall(SYS_landlock_create_ruleset, &handled, sizeof handled, 0)));
  if (!ruleset) return ruleset;
  const landlock_path_beneath_attr beneath{LANDLOCK_ACCESS_FS_READ_FILE, folder.get()};
  or_throw(syscall(SYS_landlock_add_rule, ruleset.get(), LANDLOCK_RULE_PATH_BENEATH, &beneath, 0),
           "confine guests to the state folder");
  return ruleset;
}

}  // namespace slowlight::supervisor
