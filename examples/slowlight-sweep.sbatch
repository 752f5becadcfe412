#!/bin/bash
# Runs a sweep under Slurm, in any number of allocations:
#
#   sbatch --nodes 4 --time 2:00:00 slowlight-sweep.sbatch EXPERIMENT.yaml OUTPUT --vary seed=1..30 [more options]
#
# Submit the same line again at any time, or add --array. One job coordinates, and all lend it their nodes.
# When that job ends, another takes over from the checkpoints. Each ends when its own line is complete.
# OUTPUT and the program (`slowlight` on the PATH, or $SLOWLIGHT) must lie where all nodes see them.
#SBATCH --job-name=slowlight-sweep
#SBATCH --output=slowlight-job-%j.out
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --no-kill
#SBATCH --signal=B:TERM@30
set -eu
experiment=$1 output=$(realpath -m "$2")
state=$output.state
shift 2
has_workers() { for word; do [ "${word%%=*}" != --workers ] || return 0; done; false; }
has_workers "$@" || set -- "$@" --workers auto
slowlight=$(command -v "${SLOWLIGHT:-slowlight}")
address_of() { scontrol show node "$1" | grep -o 'NodeAddr=[^ ]*' | cut -d= -f2; }
mkdir -p "$(dirname "$state")"
flock -n "$state/turn" truncate -cs 0 "$state/head" 2>/dev/null || : # a job that was killed has left it

# Each node serves whichever coordinator `head` names. It also holds that one's token.
export -f address_of
export SLURM_EXPORT_ENV=ALL # or srun would pass on only what `sbatch --export` named
end_job() { sleep 2 && kill $$ 2>/dev/null && echo "srun has ended, so this job has no workers." >&2; }
srun --no-kill --kill-on-bad-exit=0 --cpu-bind=none --whole bash -c '
  while :; do
    if read -r head token 2>/dev/null <"$1/head"; then
      SLOWLIGHT_TOKEN=$token "$0" worker --join "$head" --join-timeout 5s --state "$1/workers" \
        --name "$SLURMD_NODENAME" --advertise "$(address_of "$SLURMD_NODENAME")"
    fi
    sleep 0.5
  done
' "$slowlight" "$state" || end_job &

# A job that completes its sweep removes the state. The next still runs its own line, which may ask for more.
until [ /dev/fd/9 -ef "$state/turn" ]; do
  (umask 077 && mkdir -p "$state" && : >>"$state/head")
  exec 9>>"$state/turn"
  flock 9
done
port=$((20000 + SLURM_JOB_ID % 10000))
SLOWLIGHT_TOKEN=$(head -c 32 /dev/urandom | base64)
export SLOWLIGHT_TOKEN
(umask 077 && echo "$(address_of "$SLURMD_NODENAME"):$port $SLOWLIGHT_TOKEN" >"$state/head")

"$slowlight" sweep "$experiment" -o "$output" --listen "[::]:$port" "$@" &
sweep=$!
trap ': >"$state/head"; kill $sweep; wait $sweep' TERM
status=0
wait $sweep || status=$?
: >"$state/head"
[ $status = 0 ] && sleep 1 && rm -rf "$state" # once no worker is starting
exit $status
