// A service at low load: closed loops of 100-byte calls over TCP, with a random pause before each.
//
//     closed_loop INDEX PAIRS CALLS MEAN_PAUSE_US
//
// The first PAIRS hosts serve, and each of the next PAIRS calls one of them.
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <unistd.h>

static char message[100];

static int receive(int peer) { return recv(peer, message, sizeof message, MSG_WAITALL) == sizeof message; }
static int transmit(int peer) { return write(peer, message, sizeof message) == sizeof message; }

static int serve(int own, const struct addrinfo* address) {
  if (bind(own, address->ai_addr, address->ai_addrlen) != 0 || listen(own, 1) != 0) return 1;
  const int peer = accept(own, NULL, NULL);
  while (receive(peer)) {
    if (!transmit(peer)) return 1;
  }
  return peer < 0;
}

static int call(int own, const struct addrinfo* address, long calls, long pause_us) {
  usleep(1000);
  if (connect(own, address->ai_addr, address->ai_addrlen) != 0) return 1;
  for (long done = 0; done < calls; ++done) {
    usleep(random() % (2 * pause_us + 1));
    if (!transmit(own) || !receive(own)) return 1;
  }
  return 0;
}

int main(int argc, char** argv) {
  if (argc != 5) return 2;
  const long index = atol(argv[1]), pairs = atol(argv[2]);
  char server[32];
  snprintf(server, sizeof server, "h%ld", index % pairs);
  struct addrinfo* address = NULL;
  if (getaddrinfo(server, "7", &(struct addrinfo){.ai_family = AF_INET, .ai_socktype = SOCK_STREAM},
                  &address))
    return 1;
  srandom(index);
  const int own = socket(AF_INET, SOCK_STREAM, 0);
  return index < pairs ? serve(own, address) : call(own, address, atol(argv[3]), atol(argv[4]));
}
