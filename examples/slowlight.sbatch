#!/bin/bash
# Runs one experiment under Slurm, with one worker on each node:
#
#   sbatch --nodes 16 --time 2:00:00 slowlight.sbatch EXPERIMENT.yaml OUTPUT [more options of `slowlight run`]
#
# Submit the same line again after the time limit, on any number of nodes, and the run goes on.
# If the experiment or its files have changed since, the job is refused.
# OUTPUT and the program (`slowlight` on the PATH, or $SLOWLIGHT) must lie where all nodes see them.
#SBATCH --job-name=slowlight
#SBATCH --output=slowlight-job-%j.out
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --no-kill
#SBATCH --signal=B:TERM@30
set -eu
experiment=$1 output=$(realpath -m "$2")
shift 2
has_workers() { for word; do [ "${word%%=*}" != --workers ] || return 0; done; false; }
has_workers "$@" || set -- "$@" --workers "$SLURM_JOB_NUM_NODES"

slowlight=$(command -v "${SLOWLIGHT:-slowlight}")
address_of() { scontrol show node "$1" | grep -o 'NodeAddr=[^ ]*' | cut -d= -f2; }
head=$(address_of "$SLURMD_NODENAME")
port=$((20000 + SLURM_JOB_ID % 10000))
SLOWLIGHT_TOKEN=$(head -c 32 /dev/urandom | base64)
export SLOWLIGHT_TOKEN

# The state lies beside the output, so that the next job finds the checkpoints on whichever nodes it gets.
# A worker that is killed by a signal is started again. If all are refused, the job ends.
export -f address_of
export SLURM_EXPORT_ENV=ALL # or srun would pass on only what `sbatch --export` named
end_job() { sleep 2 && kill $$ 2>/dev/null && echo "srun has ended, so this job has no workers." >&2; }
srun --no-kill --kill-on-bad-exit=0 --cpu-bind=none --whole bash -c '
  while "$@" --advertise "$(address_of "$SLURMD_NODENAME")"; status=$?; [ $status -gt 128 ]; do sleep 0.2; done
  [ $status != 2 ]
' worker "$slowlight" worker --join "$head:$port" --state "$output.state" || end_job &

exec "$slowlight" run "$experiment" -o "$output" --or-resume --listen "[::]:$port" "$@"
