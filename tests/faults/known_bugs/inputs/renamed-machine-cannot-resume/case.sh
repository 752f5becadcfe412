#!/bin/bash
# A run is stopped, the machine gets another host name and an empty /var/tmp, and a copy of the folder is resumed on the same disks. In the control the name stays.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$(realpath "$0")")/../../lib.sh"
mkdir x && cat >x/e.yaml <<END
stop: 4s
dilation: 1
topology: {fat_tree: {racks_per_pod: 2, hosts_per_rack: 1}}
programs: [{run: [./s.sh]}]
END
printf '#!/bin/sh\nsleep 3\nat=/usr/share; cat $at/common-licenses/BSD >/dev/null && echo done\n' >x/s.sh && chmod +x x/s.sh
start head "$S" run x/e.yaml -o out --threads 1 --epoch 100ms
await has_commits out 3 && signal INT head && [ "$(field out status)" != complete ] || unfit "the run was not stopped"
mv out first && cp -a first out || exit 2
NAME=renamed; [ "$CONTROL" = 1 ] && NAME=$(hostname)
unshare --uts true || unfit "no UTS namespace"
unshare --uts --mount sh -c 'mount -t tmpfs none /var/tmp && hostname "$0" && exec "$@"' "$NAME" "$S" resume out --threads 1 >again.log 2>&1
grep aborted: again.log
echo "after the resume the run is $(field out status)"
[ "$(field out status)" = complete ] && grep -q done out/hosts/h0/stdout
