#!/bin/bash
# On one counted core of Linux's stack, eight threads that share a TCP socket send a sixth of what one does. With CONTROL=1 the stack is the model's.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > w.c <<'END'
#include <arpa/inet.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int s;
char bytes[1 << 20];
_Atomic int stop;
void* writer(void* unused) {
  while (!stop && write(s, bytes, 30000) > 0) continue;
  return 0;
}
int main(int argc, char** argv) {
  struct sockaddr_in address = {AF_INET, htons(5000)};
  s = socket(AF_INET, SOCK_STREAM, 0);
  if (argc == 1) {
    if (bind(s, (void*)&address, sizeof address) || listen(s, 1)) return 1;
    long total = 0;
    for (long peer = accept(s, 0, 0), got; (got = read(peer, bytes, sizeof bytes)) > 0;) total += got;
    return printf("%ld\n", total) < 0;
  }
  inet_aton("198.18.0.1", &address.sin_addr);
  if (connect(s, (void*)&address, sizeof address)) return 1;
  pthread_t threads[8];
  for (int i = 0; i < atoi(argv[1]); ++i) pthread_create(threads + i, 0, writer, 0);
  usleep(3000);
  stop = 1;
  for (int i = 0; i < atoi(argv[1]); ++i) pthread_join(threads[i], 0);
}
END
cc -O2 -pthread -o w w.c || exit 2
for threads in 1 8; do
  cat > e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
host: {stack: $([ "$CONTROL" = 1 ] && echo model || echo linux), cpu: counted}
programs: [{hosts: 0, run: [./w]}, {hosts: 1, start: 1ms, run: [./w, "$threads"]}]
stop: 60ms
END
  timeout 100 "$S" run e.yaml -o ../out$threads > ../log 2>&1 || { cat ../log; exit 2; }
done
read -r one < ../out1/hosts/h0/stdout && read -r eight < ../out8/hosts/h0/stdout || exit 2
echo "in 3 ms one thread sent $one bytes, and eight $eight"
[ $((eight * 10)) -gt $((one * 7)) ]
