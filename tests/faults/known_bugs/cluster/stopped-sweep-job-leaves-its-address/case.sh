#!/bin/bash
# A sweep's job is stopped by SIGTERM, as at its time limit. The next job's workers must not wait for the old coordinator. CONTROL=1 empties the head file.
slowlight=$(realpath "$1") || exit 2
for examples in "$(dirname "$slowlight")"/../{examples,share/doc/slowlight/examples}; do [ -d "$examples" ] && break; done
[ -e "$examples/slowlight.sbatch" ] || { echo "no examples beside $slowlight"; exit 2; }
work=$(mktemp -d) jobs= && mkdir "$work/bin" "$work/project" && cd "$work/project" || exit 2
trap 'exec 2>/dev/null; for job in $jobs; do kill -9 -- -$job; done; rm -rf "$work"' EXIT
# Stand-ins for Slurm's two commands, for a job of one node. A real Slurm shows the same.
printf '#!/bin/bash\necho NodeAddr=127.0.0.1\n' >"$work/bin/scontrol"
printf '#!/bin/bash\nwhile [[ $1 = --* ]]; do shift; done\nexec "$@"\n' >"$work/bin/srun"
chmod +x "$work"/bin/*
number=0
submit() { # SCRIPT ARGUMENTS...; sets $job and $log
  log=$work/job$((++number)).log
  PATH=$work/bin:$PATH SLOWLIGHT=$slowlight SLURMD_NODENAME=node$number SLURM_JOB_ID=$number SLURM_JOB_NUM_NODES=1 \
    setsid bash "$examples/$1" "${@:2}" >"$log" 2>&1 &
  job=$! jobs="$jobs $!"
}
end_of() { # JOB; as Slurm does, it ends what the job leaves
  timeout 100 tail --pid="$1" -s 0.1 -f /dev/null || { echo "a job does not end"; exit 2; }
  wait "$1"; local status=$?
  kill -9 -- "-$1" 2>/dev/null
  return $status
}
field() { python3 -c 'import json, sys; print(json.load(open(sys.argv[1] + "/summary.json"))[sys.argv[2]])' "$@" 2>/dev/null; }
await() { for _ in $(seq 600); do "$@" && return; sleep 0.1; done; echo "never came: $*"; exit 2; }
has_committed() { [ "$(field "$1" virtual_ns)" -gt "${2:-0}" ] 2>/dev/null; }
printf '%s\n' 'dilation: 1' 'topology: {fat_tree: {pods: 1, racks_per_pod: 1, hosts_per_rack: 2}}' 'programs: [{run: [sleep, "3"]}]' >e.yaml
submit slowlight-sweep.sbatch e.yaml out --vary seed=1 --epoch 100ms
await has_committed out/seed=1
kill $job; end_of $job
[ "$CONTROL" ] && : >out.state/head
echo "The stopped job leaves '$(cut -d' ' -f1 out.state/head 2>/dev/null)' in out.state/head. Due: nothing."
[ ! -s out.state/head ]
