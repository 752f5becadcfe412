#!/bin/bash
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
SL=$(realpath "$1") && WORK=$(mktemp -d) || exit 2
trap 'rm -rf "$WORK"' EXIT
mkdir "$WORK/e" && cd "$WORK/e" || exit 2
CONTROL=${CONTROL:-0}
TWO='topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}'
run() { local o=$1; shift; timeout -k 5 80 "$SL" run e.yaml -o ../$o --state ../state-$o "$@" > ../$o.log 2>&1; }
key() { /usr/bin/python3 -c 'import json,sys; print(json.load(open(sys.argv[1])).get(sys.argv[2]))' ../$1/summary.json $2; }
cat > work.c <<'END'
#include <stdio.h>
#include <stdlib.h>
unsigned a[1024],b[1024];
int main(int c,char**v){unsigned long n=atol(v[1]),x=1;for(unsigned long i=0;i<n;i++){a[(x/7)&1023]=i;x=x*3+0;x=b[i&1023]+i*i;}printf("%lu %u\n",x,a[5]);}
END
cat > ../slow.c <<'END'
#include <sys/prctl.h>
#include <unistd.h>
#include <stdio.h>
int main(int c,char**v){if(prctl(PR_SET_SPECULATION_CTRL,PR_SPEC_STORE_BYPASS,PR_SPEC_FORCE_DISABLE,0,0))return perror("prctl"),2;execvp(v[1],v+1);}
END
cc -O1 work.c -o work && cc ../slow.c -o ../slow || exit 2
rounds=800000000
/usr/bin/time -o ../fast.s -f %U ./work $rounds > /dev/null && /usr/bin/time -o ../slow.s -f %U ../slow ./work $rounds > /dev/null || exit 2
limit=$(/usr/bin/python3 -c 'import sys; a, b = map(float, sys.argv[1:]); assert b > 2.5 * a; print(round(1000 * (a * b) ** .5))' $(cat ../fast.s ../slow.s)) || exit 2
printf '%s\nhost: {watchdog: %sms}\nprograms: [{hosts: 0, run: [./work, "%s"]}]\n' "$TWO" $limit $rounds > e.yaml
run a || { cat ../a.log; exit 2; }
machine=../slow; [ "$CONTROL" = 1 ] && machine=env
$machine timeout 80 "$SL" run e.yaml -o ../b --state ../state-b > ../b.log 2>&1
grep 'of CPU time' ../b.log
echo "one experiment is $(key a status) on this machine, and $(key b status) on a slower one"
[ $(key b status) = complete ] || exit 1
