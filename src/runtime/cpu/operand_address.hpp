// Where an instruction's operand in memory lies.
#pragma once

#include "contract/effect.hpp"
#include "runtime/cpu/registers.hpp"

namespace slowlight::runtime {

// The instruction ends at `end`.
inline uint64_t operand_address(const contract::Operand& operand, uint64_t end, Registers& registers) {
  using contract::Operand;
  const auto part = [&](uint8_t number) {
    return number < Operand::kRip ? registers.encoded(number) : number == Operand::kRip ? end : 0;
  };
  const uint64_t address = part(operand.base) + part(operand.index) * operand.scale + operand.number;
  uint64_t segment = 0;
  if (operand.kind == Operand::Kind::kFsMemory) asm volatile("rdfsbase %0" : "=r"(segment));
  if (operand.kind == Operand::Kind::kGsMemory) segment = guest_gs_base();
  return segment + (operand.is_short ? static_cast<uint32_t>(address) : address);
}

}  // namespace slowlight::runtime
