#include "replay/code_debugger.hpp"

#include <unistd.h>

#include <sstream>

#include "base/error.hpp"

namespace slowlight::replay {

void debug_own_code(const rdma::OwnCode& code, const Path& output) {
  constexpr const char* kMark = "SLOWLIGHT_UNDER_GDB";
  if (getenv(kMark) != nullptr) return;
  setenv(kMark, "1", 1);
  const Path symbols = output / "own-code.so", self = fs::read_symlink("/proc/self/exe");
  replace_file(symbols, code.debuggable);
  std::ostringstream add;
  add << "with confirm off -- add-symbol-file " << symbols << " -o " << rdma::OwnCode::kDebuggedAt;
  const std::string command = add.str();
  std::vector<const char*> words{
      "gdb",    "-q",
      "-ex",    "pipe handle all nostop noprint pass | cat >/dev/null",
      "-ex",    "pipe handle SIGSEGV SIGFPE SIGILL SIGABRT SIGBUS stop | cat >/dev/null",
      "-ex",    "run",
      "-ex",    "with confirm off -- symbol-file",  // ours, which has an `admit` and a `start` too
      "-ex",    command.c_str(),
      "-ex",    "echo Your code is loaded. Set breakpoints in it, and continue.\\n",
      "--args", self.c_str()};
  const Bytes line = read_file("/proc/self/cmdline");
  for (size_t at = line.find('\0') + 1; at < line.size(); at = line.find('\0', at) + 1)
    words.push_back(&line[at]);
  words.push_back(nullptr);
  execvp("gdb", const_cast<char**>(words.data()));
  throw InputError("--gdb needs gdb, which is not on the PATH. Install it: apt-get install gdb");
}

}  // namespace slowlight::replay
