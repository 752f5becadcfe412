#!/bin/bash
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
SL=$(realpath "$1") && WORK=$(mktemp -d) || exit 2
trap 'rm -rf "$WORK"' EXIT
mkdir "$WORK/e" && cd "$WORK/e" || exit 2
CONTROL=${CONTROL:-0}
TWO='topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}'
run() { local o=$1; shift; timeout -k 5 80 "$SL" run e.yaml -o ../$o --state ../state-$o "$@" > ../$o.log 2>&1; }
key() { /usr/bin/python3 -c 'import json,sys; print(json.load(open(sys.argv[1])).get(sys.argv[2]))' ../$1/summary.json $2; }
cat > rows.c <<'END'
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  for (int i = 0; i < 100; i++) printf("row %d\n", i), fflush(stdout), usleep(1000);
  if (argc > 1) usleep(500);
  return argc > 1 ? atoi(argv[1]) : 0;
}
END
cc -O1 rows.c -o rows || exit 2
status=3; [ "$CONTROL" = 1 ] && status=0
printf '%s\nprograms: [{hosts: 0, run: [./rows]}, {hosts: 1, run: [./rows, "%s"]}]\n' "$TWO" $status > e.yaml
run a; run b --set dilation=30
for o in a b; do [ -f ../$o/summary.json ] && { [ $status = 0 ] || grep -q 'exited with status 3' ../$o.log; } || { cat ../$o.log; exit 2; }; done
rows() { cat ../$1/hosts/h0/stdout 2>/dev/null | wc -l; }
echo "h0 wrote 100 rows and exited. The results keep $(rows a) (to $(key a virtual_ns) ns), and at dilation 30 $(rows b) (to $(key b virtual_ns) ns)"
[ $(rows a) = $(rows b) ] && [ $(key a digest) = $(key b digest) ] || exit 1
