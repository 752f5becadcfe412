#!/bin/bash
# A sweep that runs ./venv/bin/python cannot be packed. CONTROL=1 takes the line `command =` out of pyvenv.cfg.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir -p "$D/project/x" && cd "$D/project/x" || exit 2
/usr/bin/python3 -m venv --without-pip venv && grep -q '^command' venv/pyvenv.cfg || exit 2
[ "$CONTROL" = 1 ] && sed -i '/^command/d' venv/pyvenv.cfg
echo 'x = 1' > "$(echo venv/lib/python*/site-packages)/m.py"; echo 'import m; print(m.x)' > a.py
printf 'topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}\nprograms: [{hosts: 0, run: [./venv/bin/python, a.py]}]\n' > e.yaml
timeout 100 "$S" sweep e.yaml --vary seed=1,2 -o "$D/sweep" > "$D/log" 2>&1 || { cat "$D/log"; exit 2; }
timeout 100 "$S" pack "$D/sweep" -o "$D/pack" || exit 1
cd "$D" && rm -r project
timeout 100 "$S" sweep pack -o again || exit 1
