#!/bin/bash
# goodput.csv must show each SCTP association, with the bytes that the program could read.
slowlight=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cat > "$work/send.c" <<'END'
// send INDEX PROTOCOL CONNECTIONS BYTES: host 1 sends 2,000 messages of BYTES on each connection, and host 0
// prints what it read.
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <unistd.h>

int main(int argc, char** argv) {
  static char bytes[65536];
  struct sockaddr_in at = {AF_INET, htons(5000), {inet_addr("198.18.0.1")}};
  const int protocol = atoi(argv[2]), connections = atoi(argv[3]), size = atoi(argv[4]);
  if (argv[1][0] == '0') {
    long total = 0, n;
    const int listener = socket(AF_INET, SOCK_STREAM, protocol);
    if (bind(listener, (void*)&at, sizeof at) || listen(listener, 8)) return 1;
    for (int i = 0; i < connections; i++) {
      const int fd = accept(listener, 0, 0);
      while ((n = read(fd, bytes, sizeof bytes)) > 0) total += n;
      close(fd);
    }
    return printf("%ld\n", total) < 0;
  }
  usleep(1000);
  for (int i = 0; i < connections; i++) {
    const int fd = socket(AF_INET, SOCK_STREAM, protocol);
    if (connect(fd, (void*)&at, sizeof at)) return 1;
    for (int k = 0; k < 2000; k++) {
      if (write(fd, bytes, size) != size) return 1;
    }
    close(fd);
  }
}
END
cc -O2 -o "$work/send" "$work/send.c" && cd "$work" || exit 2
protocol=132
[ "$CONTROL" = 1 ] && protocol=6
cat >experiment.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}, mtu: 1500}
host: {stack: linux, linux: {modules: [sctp]}}
programs: [{run: [./send, "{index}", $protocol, 4, 100]}]
measure: {goodput: all, interval: 1s}
END
timeout 80 "$slowlight" run experiment.yaml -o out >log 2>&1 || { tail -3 log; exit 2; }
cat out/goodput.csv
awk -F, -v got="$(cat out/hosts/h0/stdout)" 'NR > 1 { bytes[$3] += $7; if ($3 == 0 && !seen[$5]++) flows++ } END {
  printf "h0 read %d bytes on 4 connections, and h1 none. goodput.csv: %d flows, %d bytes to h0, %d to h1\n", got, flows, bytes[0], bytes[1]
  exit !(flows == 4 && bytes[0] <= 1.01 * got && bytes[0] >= 0.99 * got && bytes[1] == 0) }' out/goodput.csv
