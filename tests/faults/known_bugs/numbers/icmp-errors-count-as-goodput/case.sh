#!/bin/bash
# h0 sends ten datagrams to a closed port of h1 from an unconnected socket. No program can read anything, so nobody has goodput.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 sends nothing.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > send.c <<'END'
#include <arpa/inet.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  static char data[1000];
  struct sockaddr_in to = {AF_INET, htons(5000), {inet_addr("198.18.0.2")}};
  int s = socket(AF_INET, SOCK_DGRAM, 0);
  for (int i = 0; i < atoi(argv[1]); i++) sendto(s, data, sizeof data, 0, (void*)&to, sizeof to);
  return usleep(1000);
}
END
cc -O2 -o send send.c || exit 2
cat > e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
programs: [{hosts: 0, run: [./send, "$([ "$CONTROL" = 1 ] && echo 0 || echo 10)"]}, {hosts: 1, run: [sleep, "0.001"]}]
measure: {goodput: all}
END
timeout 50 "$S" run e.yaml -o ../out > ../log 2>&1 || { cat ../log; exit 2; }
bytes=$(awk -F, 'NR > 1 { sum += $7 } END { print sum + 0 }' ../out/goodput.csv)
echo "goodput.csv has $bytes bytes; due: 0"
[ "$bytes" = 0 ]
