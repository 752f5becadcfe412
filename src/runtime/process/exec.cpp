#include "runtime/process/exec.hpp"

#include <algorithm>
#include <cerrno>

#include "base/trim.hpp"
#include "runtime/debug/report.hpp"
#include "runtime/fs/told_path.hpp"
#include "runtime/process/arguments.hpp"
#include "runtime/process/futex.hpp"
#include "runtime/process/lifecycle.hpp"
#include "runtime/process/limits.hpp"
#include "runtime/process/vdso.hpp"
#include "runtime/sched/calls.hpp"
#include "runtime/sched/scheduler.hpp"
#include "runtime/signal/signals.hpp"
#include "runtime/time/signal_timer.hpp"

namespace slowlight::runtime {
namespace {

// Linux's limits.
constexpr size_t kFirstLineBytesMax = 256;
constexpr int kScriptDepthMax = 5;

constexpr std::string_view kBlanks = " \t";

// Makes `path`, which starts from `folder_fd`, lead to the same file from any folder.
void name_by_descriptor(StringList& path, int folder_fd) {
  const std::string_view rest = path.bytes().data();
  Text start;
  start << "/dev/fd/" << folder_fd << (rest.empty() ? "" : "/");
  Vector<char> whole(arena());
  for (const std::string_view piece : {start.view(), rest}) {
    for (const char letter : piece) whole.push_back(letter);
  }
  path.drop_first();
  path.prepend({whole.data(), whole.size()});
}

// While `file` is a script, replaces it by its interpreter and rewrites argv to match.
long follow_scripts(FileRef& file, Arguments& arguments, bool path_outlasts_exec) {
  for (int depth = 0;; ++depth) {
    char start[kFirstLineBytesMax];
    const long bytes = read_exactly(*file, start, sizeof start, 0);
    if (bytes < 2 || start[0] != '#' || start[1] != '!') return 0;
    if (depth == kScriptDepthMax) return -ELOOP;
    char* line_end =
        std::find_if(start, start + bytes, [](char letter) { return letter == '\n' || letter == '\0'; });
    const std::string_view line = trim({start + 2, line_end});
    const std::string_view interpreter(line.data(), std::min(line.find_first_of(kBlanks), line.size()));
    const std::string_view option = trim({interpreter.end(), line.end()});
    if (interpreter.empty()) return -ENOEXEC;
    if (!path_outlasts_exec) return -ENOENT;
    if (depth == 0) {
      arguments.argv.drop_first();
      arguments.argv.prepend(arguments.path.bytes().data());
    }
    if (!option.empty()) arguments.argv.prepend(option);
    arguments.argv.prepend(interpreter);
    if (const long error = open_program(AT_FDCWD, arguments.argv.bytes().data(), 0, file)) return error;
  }
}

void hide_installation(StringList& path) {
  Text room;
  const std::string_view told = told_program_path(path.bytes().data(), room);
  if (told == path.bytes().data()) return;
  path.drop_first();
  path.prepend(told);
}

long open_loader(const ElfImage& program, ElfImage& loader) {
  char path[kFirstLineBytesMax];
  if (const long error = program.read_interpreter(path); error != 0 || path[0] == '\0') return error;
  FileRef file;
  if (const long error = open_program(AT_FDCWD, path, 0, file)) return error;
  return loader.open(std::move(file)) == 0 ? 0 : -ELIBBAD;
}

// After vfork the memory is the parent's: the thread moves to a real process of its own.
bool take_own_space(Process& process) {
  if (!process.space->has_other_users()) return true;
  AddressSpace* own = AddressSpace::create();
  if (!own) return false;
  std::exchange(process.space, own)->remove_user();
  move_to_own_process();
  return true;
}

void forget_old_program(Thread& thread, std::string_view path) {
  Process& process = *thread.process;
  reset_signal_handlers(process);
  delete_posix_timers(process);
  process.exit_signal = SIGCHLD;
  process.credentials.keeps_capabilities = false;
  if (process.credentials.user.effective == 0)  // root's programs start with all of them
    std::ranges::copy(Credentials{}.capabilities, process.credentials.capabilities);
  process.credentials.dumpable = true;
  thread.tid = process.pid;
  for (Process& child : this_host().processes) {
    if (child.parent == &process) child.parent_thread = thread.tid;
  }
  thread.signal_stack = {.ss_flags = SS_DISABLE};
  thread.restartable_sequence = nullptr;
  path.remove_prefix(path.rfind('/') + 1);
  std::ranges::fill(thread.name, '\0');
  std::copy_n(path.data(), std::min(path.size(), kNameBytes - 1), thread.name);
}

bool load(const Arguments& arguments, ElfImage& program, ElfImage& loader) {
  Thread& thread = this_thread();
  Process& process = this_process();
  AddressSpace& space = *process.space;
  if (Rdma* rdma = this_host().rdma) rdma->stop_space();
  space.clear();
  process.files->exec(*program.file(), arguments.argv.bytes());
  map_vdso(space);
  const int stack_protection = PROT_READ | PROT_WRITE | (program.wants_executable_stack() ? PROT_EXEC : 0);
  space.stack_bottom = layout::stack_top() - stack_bytes(process);
  space.map({space.stack_bottom, layout::stack_top(), stack_protection});
  if (!program.map(space) || (loader.file() && !loader.map(space))) return false;
  thread.steps.for_program = false;
  thread.registers = {.rip = (loader.file() ? loader : program).entry(),
                      .rsp = build_initial_stack(arguments, program, loader.bias()),
                      .flags = kInitialFlags};
  process.start_up.loader_entry = loader.file() ? loader.entry() : 0;
  thread.calibration = {};
  thread.resident = {};
  thread.resident.load();
  if (this_host().debugged) debug::report_started();
  return true;
}

long sys_execveat(int folder_fd, GuestString path, GuestStrings argv, GuestStrings environment, int flags) {
  if (flags & ~(AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW)) return -EINVAL;
  if (const long error = exec(folder_fd, path, argv, environment, flags)) return error;
  return_to_guest();
}

long sys_execve(GuestString path, GuestStrings argv, GuestStrings environment) {
  return sys_execveat(AT_FDCWD, path, argv, environment, 0);
}

}  // namespace

long exec(int folder_fd, GuestString path, GuestStrings argv, GuestStrings environment, int flags) {
  std::string_view path_text;
  if (const long error = view_guest_string(path, kPathBytesMax, path_text)) return error;
  Arguments arguments;
  arguments.path.prepend(path_text);
  FileRef file;
  ElfImage program, loader;
  long error = open_program(folder_fd, arguments.path.bytes().data(), flags, file);
  const bool by_descriptor = error == 0 && folder_fd != AT_FDCWD && !path_text.starts_with('/');
  if (by_descriptor) name_by_descriptor(arguments.path, folder_fd);
  const bool path_outlasts_exec = !by_descriptor || !descriptors().closes_on_exec(folder_fd);
  if (error == 0) error = arguments.argv.append_all(argv);
  if (error == 0) error = arguments.environment.append_all(environment);
  if (arguments.argv.count() == 0) arguments.argv.prepend("");
  if (error == 0) error = follow_scripts(file, arguments, path_outlasts_exec);
  hide_installation(arguments.path);
  if (error == 0) error = program.open(std::move(file));
  if (error == 0) error = open_loader(program, loader);
  if (error == 0 && !arguments.fit(stack_bytes(this_process()))) error = -E2BIG;
  if (error != 0) return error;

  if (!end_other_threads()) return 0;
  release_futexes(this_thread());
  if (!take_own_space(this_process())) return -EAGAIN;
  release_vfork_parent(this_process());
  forget_old_program(this_thread(), arguments.path.bytes().data());
  if (!load(arguments, program, loader)) end_process(this_process(), SIGSEGV);
  descriptors().close_for_exec();
  return 0;
}

SYSCALL(execve, sys_execve);
SYSCALL(execveat, sys_execveat);

}  // namespace slowlight::runtime
