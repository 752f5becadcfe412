#!/bin/bash
# sched_getaffinity of process -1 must give ESRCH, as on Linux. EINVAL means that the mask is too short, so callers double it until memory ends.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 asks for process 99999.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > ask.c <<'END'
#define _GNU_SOURCE
#include <errno.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  cpu_set_t set;
  printf("%d\n", sched_getaffinity(atoi(argv[1]), sizeof set, &set) == 0 ? 0 : errno);
}
END
cc -O2 -o ask ask.c || exit 2
cat > e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
programs: [{hosts: 0, run: [./ask, "$([ "$CONTROL" = 1 ] && echo 99999 || echo -1)"]}]
END
timeout 50 "$S" run e.yaml -o ../out > ../log 2>&1 || { cat ../log; exit 2; }
echo "errno is $(cat ../out/hosts/h0/stdout); due: 3"
[ "$(cat ../out/hosts/h0/stdout)" = 3 ]
