// The operands of the instruction that is being emulated. The registers' rip is already past it.
#pragma once

#include "contract/emulated.hpp"
#include "runtime/cpu/operand_address.hpp"
#include "runtime/signal/signals.hpp"

namespace slowlight::runtime {

// Whatever returns false has raised a signal.
struct Operands {
  const contract::Emulated& instruction;
  Registers& registers;

  void set_first(uint64_t value) const {
    uint64_t& whole = registers.encoded(instruction.first.base);
    const unsigned bytes = instruction.first.bytes;
    whole = bytes == 8   ? value
            : bytes == 4 ? static_cast<uint32_t>(value)
                         : whole >> 16 << 16 | (value & 0xffff);
  }

  // Of the one that is in memory.
  uint64_t address() const {
    return operand_address(instruction.first.is_memory() ? instruction.first : instruction.second,
                           registers.rip, registers);
  }

  bool is_aligned(size_t bytes) const { return address() % bytes == 0 || fault(SIGSEGV, SI_KERNEL, 0); }

  bool load(void* to, uint64_t from, size_t bytes) const {
    return copy_from_guest(to, GuestPtr<const void>(from), bytes) || fault(SIGSEGV, SEGV_MAPERR, from);
  }

  bool store(uint64_t to, const void* from, size_t bytes) const {
    return copy_to_guest(GuestPtr<void>(to), from, bytes) || fault(SIGSEGV, SEGV_MAPERR, to);
  }

  // From the second.
  bool load_selector(uint16_t& selector) const {
    if (instruction.second.is_memory()) return load(&selector, address(), sizeof selector);
    selector = registers.encoded(instruction.second.base);
    return true;
  }

  bool fault(int signal, int code, uint64_t address) const {
    registers.rip -= instruction.length;
    force_signal(signal, code, reinterpret_cast<void*>(address));
    return false;
  }

  bool refuse(std::string_view what) const {
    pay_for_instructions();
    note_unsupported(what);
    return fault(SIGILL, ILL_ILLOPN, registers.rip - instruction.length);
  }
};

}  // namespace slowlight::runtime
