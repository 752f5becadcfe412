#!/bin/bash
# On two counted cores a worker keeps taking a test-and-set lock, and the main thread takes it once, to tell the worker to stop. It must get it soon.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 puts a pause into the spin.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > node.cc <<'EOF'
#include <unistd.h>
#include <atomic>
#include <cstdio>
#include <thread>
#include <utility>
static std::atomic_flag lock;
static volatile long stop, work;
static void take() { while (lock.test_and_set(std::memory_order_acquire)) { PAUSE; } }
static void give() { lock.clear(std::memory_order_release); }
// The worker gives up after so many rounds, which only spares the case a run to `stop`.
constexpr long kRounds = 100000;
template <int kLength> int starved_tries() {
  int starved = 0;
  for (int phase = 0; phase < 8; ++phase) {
    long rounds = stop = 0;
    std::thread worker([&] {
      for (long i = 0;;) {
        take();
        if (stop || ++i == kRounds) return give(), void(rounds = i);
        work = work + 1;
        asm volatile(".rept %c0\nnop\n.endr" ::"i"(kLength));
        give();
      }
    });
    usleep(20 + phase);
    for (volatile int i = 0; i < 200 + phase; i = i + 1) {}
    take(), stop = 1, give();
    worker.join();
    starved += rounds == kRounds;
  }
  return starved;
}
int main() {
  []<int... k>(std::integer_sequence<int, k...>) { printf("%d\n", (starved_tries<k>() + ...)); }(std::make_integer_sequence<int, 8>{});
}
EOF
c++ -std=c++20 -w -O2 -pthread -DPAUSE="$([ "$CONTROL" = 1 ] && echo '__builtin_ia32_pause()')" -o node node.cc || exit 2
cat > e.yaml <<EOF
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
host: {cpu: counted, cores: 2}
programs: [{hosts: 0, run: [./node]}]
EOF
timeout 200 "$S" run e.yaml -o ../out --threads 1 > ../log 2>&1 || { cat ../log; exit 2; }
read -r starved < ../out/hosts/h0/stdout || exit 2
echo "in $starved of 64 tries the main thread never got the lock, which was given up 100,000 times; none was due"
[ "$starved" = 0 ]
