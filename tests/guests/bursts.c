// bursts INDEX HOSTS ROUNDS: sends seeded bursts of datagrams, half of them to a host that all prefer for a
// while. Prints each packet's priority, and a time by which the NIC had it.
//
// Socket k sends packets whose IP length is k modulo 8, so a packet trace shows the flow. The first sends
// single packets at priority 2, and the others have priority k % 2.
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <time.h>

enum { kSockets = 8, kHeaderBytes = 28, kFirstHost = 0xc6120001 };

static int priority_of(long k) { return k == 0 ? 2 : (int)(k % 2); }

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  const int self = atoi(argv[1]), hosts = atoi(argv[2]), rounds = atoi(argv[3]);
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
  unsigned seed = 0;
  if (bind(socket(AF_INET, SOCK_DGRAM, 0), (struct sockaddr*)&address, sizeof address) != 0 ||
      getrandom(&seed, sizeof seed, 0) != sizeof seed)
    return 1;
  srandom(seed);
  int sockets[kSockets];
  for (int k = 0; k < kSockets; ++k) {
    sockets[k] = socket(AF_INET, SOCK_DGRAM, 0);
    if (setsockopt(sockets[k], IPPROTO_IP, IP_TOS, &(int){priority_of(k) << 5}, sizeof(int)) != 0) return 1;
  }
  for (int round = 0; round < rounds; ++round) {
    nanosleep(&(struct timespec){.tv_nsec = round == 0 ? 100000 : random() % 8000}, NULL);
    const long to = (random() % 2 ? round / 16 * 3 : random()) % hosts, k = random() % kSockets;
    address.sin_addr.s_addr = htonl(kFirstHost + to);
    for (long left = to == self ? 0 : 1 + random() % (k == 0 ? 1 : 24); left > 0; --left) {
      static const char payload[1500];
      const long bytes = (8 + random() % 178) * kSockets + k - kHeaderBytes;
      if (sendto(sockets[k], payload, bytes, 0, (struct sockaddr*)&address, sizeof address) != bytes)
        return 1;
      struct timespec now;
      clock_gettime(CLOCK_MONOTONIC, &now);
      printf("%d %ld\n", priority_of(k), now.tv_nsec + 1);
    }
  }
  return nanosleep(&(struct timespec){.tv_nsec = 100000000}, NULL);  // a closed port would answer
}
