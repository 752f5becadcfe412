#!/bin/bash
# A generated loop shares its page with an estimate that is never reached. Natively it takes milliseconds.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, 2 if the set-up failed.
set -u
SL=$(realpath "$1") && WORK=$(mktemp -d) || exit 2
trap 'rm -rf "$WORK"' EXIT
mkdir "$WORK/e" && cd "$WORK/e" || exit 2
cat > r.c <<'P'
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#define U "\x48\x89\xc8\x48\x89\xc8\x48\x89\xc8\x48\x89\xc8\x48\x89\xc8\x48\x89\xc8\x48\x89\xc8\x48\x89\xc8\x48\x89\xc8\x48\x89\xc8"
int main(){char c[]="\x31\xc0\xff\xc0\xff\xcf\x75\xfa\xc3" U U U "\x0f\x53\xc0" U U "\xc3";char*p=mmap(0,4096,7,0x22,-1,0);memcpy(p,c,sizeof c);printf("%d\n",((int(*)(int))p)(30000000));}
P
gcc r.c -o r && native=$(./r) || exit 2
printf 'stop: 10ms\ntopology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}\nprograms: [{hosts: 0, run: [./r]}]\n' > e.yaml
timeout -k 3 15 "$SL" run e.yaml -o ../out --state ../state > ../log 2>&1; status=$?
[ -f ../out/summary.json ] || { cat ../log; exit 2; }
echo "exit $status after $SECONDS s"
[ $status = 0 ] && [ "$(cat ../out/hosts/h0/stdout)" = "$native" ] || exit 1
