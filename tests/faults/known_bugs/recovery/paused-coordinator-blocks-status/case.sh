#!/bin/bash
# The coordinator is paused while it puts the final summary.json in place. `status` answers, and tar too must be able to read the folder.
# CONTROL=1 pauses it earlier. The pause is aimed by /proc/locks; a build that takes no lease there is never paused, and passes.
# It takes one only off ext4, so the folder is on XFS.
[ -n "${OWN_MOUNTS:-}" ] || OWN_MOUNTS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$(realpath "$0")")/../../lib.sh"
mkdir disk && truncate -s 400M image && PATH=$PATH:/usr/sbin mkfs.xfs -q image && mount -o loop image disk && cd disk || unfit mount
trap 'umount -l "$D/disk"; finish' EXIT
mkdir x && cat >x/e.yaml <<END
stop: 500ms
dilation: 1
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
programs: [{run: [sleep, "0.4"]}]
END
for try in $(seq 12); do
  rm -rf out; start head "$S" run x/e.yaml -o out --threads 1 --epoch 100ms
  await has_commits out 1 || unfit "no run"
  [ "$CONTROL" = 1 ] && kill -STOP "${PID[head]}" && break
  python3 - "${PID[head]}" <<'END' && break
import os, signal, sys, time
pid = int(sys.argv[1]); end = time.time() + 2
held = lambda: any("LEASE" in l and f" {pid} " in l for l in open("/proc/locks"))
while time.time() < end and os.path.exists("out/.roster"):
    if held():
        os.kill(pid, signal.SIGSTOP); time.sleep(0.3)
        if held() and not any(os.path.exists(f"out/{n}/draft") for n in os.listdir("out")): sys.exit(0)
        os.kill(pid, signal.SIGCONT)
sys.exit(1)
END
  reap head
done
tar cf backup.tar out 2>tar.log; timeout 8 "$S" status out >status.log 2>&1; status=$?
echo "status exits with $status (124: no answer in 8 s); $(grep summary.json tar.log)"
[ $status != 124 ] && ! grep -q 'summary.json: Cannot open' tar.log
