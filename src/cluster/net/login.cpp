#include "cluster/net/login.hpp"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

namespace slowlight {

void remove_shipped(const Path& program) {
  if (!program.empty() && unlink(program.c_str()) == 0) rmdir(program.parent_path().c_str());
}

bool has_login_ended() {
  if (pollfd input{STDIN_FILENO, POLLIN}; poll(&input, 1, 0) <= 0) return false;
  const Fd nowhere(open("/dev/null", O_WRONLY | O_CLOEXEC));
  for (const int output : {STDOUT_FILENO, STDERR_FILENO}) dup2(nowhere.get(), output);
  return true;
}

}  // namespace slowlight
