#include "runtime/link/keys.hpp"

#include <sys/mman.h>

#include "contract/port.hpp"
#include "runtime/link/real_syscall.hpp"

namespace slowlight::runtime::link::keys {
namespace {

// As in the register PKRU, with two bits for each key that forbid. Key 0 is that of all other memory.
constexpr uint32_t kAllRights = 0, kCommonRights = ~3U;

struct Keys {
  bool are_on;
  uint32_t selected;
  uint32_t rights;
};

[[gnu::section(".data.hot")]] constinit Keys keys{};

void take(uint32_t rights) {
  if (!keys.are_on) return;
  keys.rights = rights;
  asm volatile("wrpkru" : : "a"(rights), "c"(0), "d"(0) : "memory");
}

}  // namespace

// Linux gives out the lowest that is free.
long allocate() {
  long key = 0;
  while (key >= 0 && key < contract::kKeyedHostsMax)
    key = real_syscall(SYS_pkey_alloc, 0, PKEY_DISABLE_ACCESS);
  return key;
}

void turn_on() {
  keys.are_on = true;
  leave_host();
}

[[gnu::hot]] void select(HostId host) { keys.selected = 1 + host % contract::kKeyedHostsMax; }

long claim(uint64_t address, uint64_t bytes, int protection) {
  return keys.are_on ? real_syscall(SYS_pkey_mprotect, address, bytes, protection, keys.selected) : 0;
}

[[gnu::hot]] void enter_host() { take(kCommonRights & ~(3U << 2 * keys.selected)); }

[[gnu::hot]] void leave_host() { take(kAllRights); }

void regain() { take(keys.rights); }

}  // namespace slowlight::runtime::link::keys
