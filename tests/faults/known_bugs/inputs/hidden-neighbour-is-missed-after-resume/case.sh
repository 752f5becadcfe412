#!/bin/bash
# A script takes a default if ../other/.env is missing. That file is not shown, so the run must stop. It is resumed where the
# folder lacks the file, as a second checkout would. CONTROL=1 leaves the file there.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" "$D/other" && cd "$D/x" && echo 42 > ../other/.env || exit 2
echo 'test -f ../other/.env || echo default' > run.sh
cat > e.yaml <<'YAML'
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
programs: [{hosts: 0, run: [sh, run.sh]}]
YAML
SLOWLIGHT_TOKEN=$(head -c 24 /dev/urandom | base64) "$S" run e.yaml -o ../out --listen 127.0.0.1:7000 --workers 1 > ../log 2>&1 &
until [ -e ../out/committed/run ]; do [ $SECONDS -lt 60 ] || exit 2; sleep 0.1; done
kill -9 $!
wait 2>/dev/null
[ "$CONTROL" = 1 ] || rm ../other/.env
timeout 100 unshare -u sh -c 'hostname another && exec "$@"' - "$S" resume ../out --local 1 --threads 1 > ../log 2>&1 || { grep -m1 other ../log && exit 0; cat ../log; exit 2; }
echo "the run completed, and the script printed: $(cat ../out/hosts/h0/stdout)"
exit 1
