#!/bin/bash
# An own TCP player listens, and its orphaned grandchild accepts, reads late and reports. CONTROL=1 forks once.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > p.c <<'END'
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
static long ns(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
static void until(long t) { clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){t / 1000000000, t % 1000000000}, 0); }
static long sum; static char b[1400];
static void end(int s) { FILE* f = fopen("carried.csv", "a"); fprintf(f, "%ld\n", sum); fclose(f); _exit(0); }
int main(int c, char** v) {
  const long from = atol(getenv("SLOWLIGHT_LOAD_FROM_NS")), to = atol(getenv("SLOWLIGHT_LOAD_TO_NS"));
  const int s = socket(AF_INET, SOCK_STREAM, 0);
  struct sockaddr_in peer = {AF_INET, htons(9), {inet_addr("198.18.0.2")}};
  if (!atoi(v[1])) {
    signal(SIGTERM, end), until(from - 500000), connect(s, (void*)&peer, 16);
    for (long i = 0; i < 1000; ++i) until(from + 10000 * i), write(s, b, 1400);
    pause();
  }
  setsockopt(s, SOL_SOCKET, SO_RCVBUF, &(int){4 << 20}, 4), bind(s, (void*)&peer, 16);
  listen(s, 1);
  if (fork()) pause();
  if (!strcmp(v[3], "twice") && fork()) _exit(0);
  const int fd = accept(s, 0, 0);
  signal(SIGTERM, end);
  for (long n, due = from; (n = recv(fd, b, 1400, 0)) > 0; until(due += 12000))
    if (ns() >= from && ns() < to) sum += n; else if (ns() > to + 2000000) end(0);
}
END
cc -O1 -w -o p p.c || exit 2
printf 'src,dst,bytes,start_ns\n0,1,1400000,1000000\n' > f.csv
cat > e.yaml <<END
stop: 10ms
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}, rate: 10Gbps}
host: {stack: ${STACK:-model}}
programs: [{run: [./p, "{index}", "{flows}", $([ "$CONTROL" = 1 ] && echo once || echo twice)], expect: any}]
traffic: {file: f.csv, measure: {from: 1ms, to: 4ms}}
END
"$S" run e.yaml -o ../out --threads 1 > ../log 2>&1 || { cat ../log; exit 2; }
python3 - <<'END'
import csv, json, sys
load, row = json.load(open("../out/summary.json"))["flows"]["carried_load"], list(csv.DictReader(open("../out/loads.csv")))[1]
print("carried_load", load, row)
sys.exit(load is not None and int(row["carried_bytes"]) < 0.99 * int(row["received_bytes"]))
END
