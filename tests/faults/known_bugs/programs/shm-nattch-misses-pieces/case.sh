#!/bin/bash
# mprotect cuts a System V attachment in two, and makes them alike again. shm_nattch must be as on Linux.
# With CONTROL=1 it covers the whole attachment.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$(realpath "$0")")/../../lib.sh" || exit 2
mkdir x && cc -DPAGES=$([ "$CONTROL" = 1 ] && echo 2 || echo 1) -o x/p -x c - <<'END' || exit 2
#include <stdio.h>
#include <sys/mman.h>
#include <sys/shm.h>
int main(void) {
  struct shmid_ds status;
  const int id = shmget(IPC_PRIVATE, 2 * 4096, 0600);
  void* memory = shmat(id, NULL, 0);
  if (shmctl(id, IPC_RMID, NULL) || mprotect(memory, PAGES * 4096, PROT_READ) ||
      mprotect(memory, PAGES * 4096, PROT_READ | PROT_WRITE) || shmctl(id, IPC_STAT, &status)) return 1;
  printf("%lu\n", status.shm_nattch);
}
END
cat > x/e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
programs: [{run: [./p]}]
END
native=$(x/p) && timeout 50 "$S" run x/e.yaml -o out --threads 1 > run.log 2>&1 || unfit "the run"
echo "shm_nattch is $(cat out/hosts/h0/stdout) (on Linux: $native)"
[ "$(cat out/hosts/h0/stdout)" = "$native" ]
