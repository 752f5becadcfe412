#!/bin/sh
# Usage, as root: make.sh SLOWLIGHT
# Makes folders.tar.zst with a Slowlight of model 14 (commit be98bc9b). It is kept, since no later one can.
# Each run prints the names in a folder beside /mnt/x, of which one file is shown.
set -e
[ "$INSIDE" ] || INSIDE=1 exec unshare -mun "$0" "$@"
built=$(realpath "$1") here=$(dirname "$(realpath "$0")")
mount -t tmpfs none /mnt && cd /mnt && hostname lab && ip link set lo up
touch empty && mount --bind empty /etc/ld.so.cache
mkdir -p x folders files folder/sub whole/__pycache__ whole/.git
touch files/shown files/other folder/shown whole/shown
cc -Os -s -static -nostdlib -fno-stack-protector -fno-asynchronous-unwind-tables -o x/list -xc - <<'END'
static long call(long number, long a, long b, long c) {
  __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
  return number;
}
__asm__(".globl _start\n_start: mov 16(%rsp), %rdi\ncall list");
static char entries[4096];
void list(const char* folder) {
  long bytes = call(217, call(2, (long)folder, 0, 0), (long)entries, sizeof entries);
  for (char* at = entries; at < entries + bytes; at += *(unsigned short*)(at + 16)) {
    if (at[19] == '.') continue;
    for (char* name = at + 19; *name; ++name) call(1, 1, (long)name, 1);
    call(1, 1, (long)"\n", 1);
  }
  call(231, 0, 0, 0);
}
END
for name in files folder whole; do
  cat >x/e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
show: [../$name/shown]
programs: [{hosts: 0, run: [./list, ../$name]}]
END
  "$built" run x/e.yaml -o folders/$name --threads 1
done
sed -i '/^show/d; s,\.\./whole,../files\, ../files/shown,' x/e.yaml
"$built" run x/e.yaml -o folders/named --threads 1
tar --sort=name -C folders -c . | zstd -19 >"$here/folders.tar.zst"
