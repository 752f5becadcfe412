#!/bin/bash
# On a counted CPU, a module works through 4,000 and then 5,000 records in one call, and reads the clock for each. It waits for nothing.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 leaves the reads out.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
unfit() { tail -n 20 "$D/log" 2> /dev/null; echo "set-up failed: $*"; exit 2; }
mkdir work && echo 'obj-m := work.o' > work/Kbuild
echo "#define STAMP $([ "$CONTROL" = 1 ] && echo 0 || echo "ktime_get_ns()")" > work/stamp.h
cat > work/work.c <<'END'
// A congestion control whose setup works through some records, and stamps each.
#include <linux/module.h>
#include <net/tcp.h>
#include "stamp.h"
static volatile u64 sum;
static void init(struct sock *sk)
{
	for (u32 i = 0; i < sk->sk_mark; i++) {
		for (int j = 0; j < 200; j++)
			sum += j;
		sum += STAMP;
	}
}
static struct tcp_congestion_ops ops = { .name = "work", .owner = THIS_MODULE, .init = init, .ssthresh = tcp_reno_ssthresh,
					 .cong_avoid = tcp_reno_cong_avoid, .undo_cwnd = tcp_reno_undo_cwnd };
static int __init start(void) { return tcp_register_congestion_control(&ops); }
module_init(start);
MODULE_LICENSE("GPL");
END
cat > node.c <<'END'
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <time.h>
static long now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
int main(void) {
  struct sockaddr_in here = {AF_INET, htons(9000), {htonl(INADDR_LOOPBACK)}};
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (void*)&here, sizeof here) || listen(listener, 9)) return 1;
  for (int records = 4000; records <= 5000; records += 1000) {
    int s = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(s, (void*)&here, sizeof here) || setsockopt(s, SOL_SOCKET, SO_MARK, &records, sizeof records)) return 1;
    long from = now();
    if (setsockopt(s, IPPROTO_TCP, TCP_CONGESTION, "work", 4)) return 1;
    printf("%ld ", now() - from);
  }
}
END
cc -O2 -o node node.c > ../log 2>&1 || unfit "the build"
cat > e.yaml <<'END'
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
host: {stack: linux, cpu: counted, linux: {modules: [./work]}}
programs: [{hosts: 0, run: [./node]}]
END
timeout 1500 "$S" run e.yaml -o ../out --threads 1 > ../log 2>&1 || unfit "the run"
read -r fewer more < ../out/hosts/h0/stdout
echo "4,000 records take $fewer ns, and 5,000 take $more ns; due: about $((fewer * 5 / 4))"
[ $((more * 100)) -ge $((fewer * 120)) ] && [ $((more * 100)) -le $((fewer * 140)) ]
