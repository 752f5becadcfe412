#!/bin/bash
# Usage: bash fixed-address-meets-host-state.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
SL=$(realpath "$1") && WORK=$(mktemp -d) || exit 2
trap 'rm -rf "$WORK"' EXIT
mkdir "$WORK/e" && cd "$WORK/e" || exit 2
cat > region.c <<'END'
#include <stdio.h>
#include <sys/mman.h>
int main(void) {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE;
  puts(mmap((void*)0x4e0000000000, 1UL << 40, PROT_NONE, flags, -1, 0) == MAP_FAILED ? "refused" : "reserved");
}
END
cc -O1 region.c -o region && [ "$(./region)" = reserved ] || exit 2
cat > e.yaml <<'END'
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 32}}
programs: [{hosts: all, run: [./region]}]
END
timeout -k 5 200 "$SL" run e.yaml -o ../out --state ../state > ../log 2>&1 || { cat ../log; exit 2; }
cat ../out/hosts/*/stdout | sort | uniq -c
! grep -q refused ../out/hosts/*/stdout
