// Signal-driven I/O: a file with O_ASYNC signals its owner when Linux's would. Pipes, Unix sockets and
// Linux's own say when that is. For the model's sockets and inotify, every notification is news, but
// for File::take_news_of_room.
#pragma once

#include <csignal>
#include <optional>

#include "runtime/fd/file.hpp"

namespace slowlight::runtime {

// For F_SETFL and FIOASYNC. `fd` is what the signal will name. False if this kind of file has no signals.
bool set_async(File& file, int fd, bool on);

// SIGURG, which needs no O_ASYNC.
void signal_urgent_data(File& file);

// F_SETOWN, F_SETSIG and their relatives. Empty for any other command.
std::optional<long> control_owner(File& file, int command, uintptr_t argument);

// Likewise for the ioctls with which a socket's owner is set and read.
std::optional<long> control_socket_owner(File& file, uint32_t request, uintptr_t argument);

}  // namespace slowlight::runtime
