// Waits for a packet, or for as many as its argument says, as a poll-mode driver does: by reading a receive
// ring, with no call.
#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>

int main(int count, char** words) {
  const int fd = socket(AF_PACKET, SOCK_RAW, htons(ETH_P_IP)), version = TPACKET_V2;
  const struct tpacket_req shape = {4096, 8, 2048, 16};
  setsockopt(fd, SOL_PACKET, PACKET_VERSION, &version, sizeof version);
  setsockopt(fd, SOL_PACKET, PACKET_RX_RING, &shape, sizeof shape);
  char* ring = mmap(NULL, 32768, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  volatile struct tpacket2_hdr* frame = (void*)ring;
  for (long taken = 1; count > 1 && taken < strtol(words[1], NULL, 10); ++taken) {
    while (!(frame->tp_status & TP_STATUS_USER)) continue;
    frame->tp_status = TP_STATUS_KERNEL;
    frame = (void*)(ring + taken % 16 * 2048);
  }
  while (!(frame->tp_status & TP_STATUS_USER)) __builtin_ia32_pause();
  printf("got %u bytes\n", frame->tp_len);
}
