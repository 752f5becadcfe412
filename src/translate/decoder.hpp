// Zydis, set up for guests' code.
#pragma once

#include <array>

#include "translate/operands.hpp"
#include "translate/zydis.hpp"

namespace slowlight::translate {

struct GuestDecoder {
  ZydisDecoder settings;
  std::array<Register, ZYDIS_REGISTER_MAX_VALUE + 1> registers;

  GuestDecoder() {
    zydis().decoder_init(&settings, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
    zydis().decoder_enable_mode(&settings, ZYDIS_DECODER_MODE_MPX, false);  // Linux leaves those idle
    for (size_t name = 0; name < registers.size(); ++name) {
      const unsigned number =
          zydis().largest_enclosing(ZYDIS_MACHINE_MODE_LONG_64, ZydisRegister(name)) - ZYDIS_REGISTER_RAX;
      registers[name] = number < kRegisterCount ? Register(number) : kNoRegister;
    }
    registers[ZYDIS_REGISTER_RIP] = registers[ZYDIS_REGISTER_EIP] = kRip;
  }
};

// Of an xmm, ymm or zmm register.
constexpr uint8_t vector_number(ZydisRegister name) { return (name - ZYDIS_REGISTER_XMM0) % 32; }
static_assert(vector_number(ZYDIS_REGISTER_YMM0) == 0 && vector_number(ZYDIS_REGISTER_ZMM0) == 0);

inline const GuestDecoder& decoder() {
  static const GuestDecoder made;
  return made;
}

}  // namespace slowlight::translate
