// Faults that the CPU would have raised, had it run the guest's own code.
#pragma once

#include "contract/translation_faults.hpp"
#include "runtime/exec/executor.hpp"
#include "runtime/memory/address_space.hpp"

namespace slowlight::runtime {

// The CPU's numbers for its exceptions.
inline constexpr uint32_t kDebugTrap = 1, kBreakpointTrap = 3, kOverflowTrap = 4, kOpcodeTrap = 6,
                          kProtectionTrap = 13, kPageTrap = 14;
inline constexpr uint32_t kUserFault = 4;
inline constexpr Fault kNotCanonical{SIGSEGV, SI_KERNEL, nullptr, kProtectionTrap};

inline void* pointer_to(uint64_t address) { return reinterpret_cast<void*>(address); }

inline Fault fault_of_fetch(uint64_t address) {
  const Mapping* mapping = current.space->find(address);
  Fault fault{SIGSEGV, mapping ? SEGV_ACCERR : SEGV_MAPERR, pointer_to(address), kPageTrap,
              kUserFault | kFetchFault};
  if (mapping && (mapping->protection & PROT_EXEC)) {  // beyond the end of its file
    fault.signal = SIGBUS;
    fault.code = BUS_ADRERR;
  }
  return fault;
}

// As if nothing were mapped there.
inline Fault fault_of_stray(const translation::Fault& stray) {
  if (!translation::is_canonical(stray.address)) return kNotCanonical;
  return {SIGSEGV, SEGV_MAPERR, pointer_to(stray.address), kPageTrap,
          kUserFault | (stray.cause == translation::Cause::kStrayWrite ? kWriteFault : 0)};
}

}  // namespace slowlight::runtime
