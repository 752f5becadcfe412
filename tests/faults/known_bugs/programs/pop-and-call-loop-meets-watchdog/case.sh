#!/bin/bash
# A loop of only `pop` and `call` meets the watchdog on a counted CPU. CONTROL=1 loops by a jump.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > prog.c <<'END'
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
#define AT(ip, port) (void*)&(struct sockaddr_in){AF_INET, htons(port), {inet_addr(ip)}}, 16
static long ns(clockid_t c) { struct timespec t; clock_gettime(c, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }

static void ring(int s) { puts("right: the signal came"); exit(0); }
int main(int c, char** v) {
  signal(SIGALRM, ring), ualarm(1000, 0);
  if (atoi(v[2])) asm volatile("sub $256, %rsp; 1: pop %rax; push %rax; jmp 1b");
  asm volatile("sub $256, %rsp; 1: pop %rax; call 1b");
}
END
cc -w -O1 -o prog prog.c -pthread || exit 2
cat > e.yaml <<END
stop: 60s
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
host: {cpu: counted, watchdog: 100ms}
programs: [{hosts: 0, run: [./prog, "{index}", "${CONTROL:-0}"]}]
END
timeout -k 2 15 "$S" run e.yaml -o ../out --threads 1 > ../log 2>&1 || { grep -m1 'without a system call' ../log && exit 1; cat ../log; exit 2; }
grep -h ^WRONG ../out/hosts/*/stdout && exit 1
grep -h ^right ../out/hosts/*/stdout || exit 2
