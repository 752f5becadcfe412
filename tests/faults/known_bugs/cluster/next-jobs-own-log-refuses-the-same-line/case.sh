#!/bin/bash
# The same line is submitted twice, with logs named as by 'sbatch -o run-%j.log'. The guest is a Python script. CONTROL=1 keeps the script's own names.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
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
echo 'import json, time; time.sleep(3)' >a.py
printf '%s\n' 'dilation: 1' 'topology: {fat_tree: {pods: 1, racks_per_pod: 1, hosts_per_rack: 2}}' 'programs: [{hosts: 0, run: [python3, a.py]}]' >e.yaml
make_log() { if [ "$CONTROL" ]; then : >slowlight-job-$1.out; else : >run-$1.log; fi; }
make_log 1; submit slowlight.sbatch e.yaml out --epoch 100ms
await has_committed out 500000000
kill $job; end_of $job
make_log 2; submit slowlight.sbatch e.yaml out --epoch 100ms
end_of $job; status=$?; grep '^slowlight:' $log
echo "The same line, submitted again, exits with $status and leaves the run $(field out status). Due: 0 and complete."
[ $status = 0 ]
