// Prints what this machine's kernel takes for a call, a packet and a byte, from UDP over loopback.
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { kBatch = 8, kBatches = 20, kTries = 3000, kSmall = 64, kLarge = 8192 };

static int fd;
static char data[kLarge];

static double now_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec * 1e9 + (double)time.tv_nsec;
}

// The least time of a call, where half send so many bytes and half receive them. With none, all find
// nothing.
static double call_ns(int bytes) {
  double least = 1e9;
  for (int attempt = 0; attempt < kTries; ++attempt) {
    const double start = now_ns();
    for (int i = 0; i < 2 * kBatch * kBatches; ++i) {
      const int sends = bytes != 0 && i / kBatch % 2 == 0;
      if ((sends ? send(fd, data, bytes, 0) : recv(fd, data, kLarge, 0)) != (bytes != 0 ? bytes : -1))
        abort();
    }
    const double time = (now_ns() - start) / (2 * kBatch * kBatches);
    if (time < least) least = time;
  }
  return least;
}

int main(void) {
  struct sockaddr_in own = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof own;
  fd = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  if (bind(fd, (void*)&own, length) || getsockname(fd, (void*)&own, &length) ||
      connect(fd, (void*)&own, length))
    abort();
  const double call = call_ns(0), small = call_ns(kSmall), large = call_ns(kLarge);
  printf("call_cost %.0fns, packet_cost %.0fns, byte_cost %.0fps\n", call, small - call,
         (large - small) * 1000 / (kLarge - kSmall));
}
