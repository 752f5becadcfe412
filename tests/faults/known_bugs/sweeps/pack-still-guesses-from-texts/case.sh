#!/bin/bash
# Five small projects are packed. With CONTROL=1 each has relative paths.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
HERE=$(dirname "$(realpath "$0")")
. "$HERE/../../lib.sh" || exit 2
export PATH=/usr/bin:/bin; bad=0
at() { [ "$CONTROL" = 1 ] && echo "${2:-.}" || echo "$D/$1"; }
try() {  # the experiment's folder, its program, and whether a refusal is right
  local name=${1%/*}
  printf 'topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}\nprograms: [{hosts: 0, run: %s}]\n' "$2" > "$1/e.yaml"
  timeout 9 "$S" sweep "$1/e.yaml" --vary seed=1 -o $name.out > $name.log 2>&1 || unfit "the sweep of $1"
  "$S" pack $name.out -o $name.pack > $name.log 2>&1 || { [ "$3" ] || { echo "$name: refused"; bad=1; }; return; }
  rm -r $name; timeout 9 "$S" sweep $name.pack -o $name.again > $name.log 2>&1 || { echo "$name: packed, but it cannot run"; bad=1; }
}
mkdir -p docstring trailing default plugin/lib own/{exp,build}
printf '#!/usr/bin/python3\n"""Usage: %s/r.py N"""\n' "$(at docstring)" > docstring/r.py
printf '#!/bin/sh\necho hi  # see %s/r.sh\n' "$(at trailing)" > trailing/r.sh; chmod +x docstring/r.py trailing/r.sh
try docstring '[./r.py]'; try trailing '[./r.sh]'
echo data > default/d.txt; echo "cat \${F-$(at default)/d.txt}" > default/a.sh
try default '[sh, a.sh]' may
echo 'int f(){return 0;}' | cc -shared -xc - -o plugin/lib/f.plugin || unfit cc
printf '#include <dlfcn.h>\nint main(){return !dlopen("f.plugin",2);}' | cc -xc - -o plugin/a -Wl,-rpath,"$(at plugin '$ORIGIN')/lib" || unfit cc
try plugin '[./a]' may
cp /bin/echo own/build/mine
PATH=$D/own/build:$PATH try own/exp "[$([ "$CONTROL" = 1 ] && echo ../build/)mine]" may
exit $bad
