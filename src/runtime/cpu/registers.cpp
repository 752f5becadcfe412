#include "runtime/cpu/registers.hpp"

#include <algorithm>
#include <cstring>

#include "base/random.hpp"
#include "contract/translation.hpp"
#include "runtime/cpu/fixed_cpu.hpp"
#include "runtime/kernel.hpp"

uint64_t slowlight::runtime::guest_gs_base() { return translation::state().gs_base; }

void slowlight::runtime::set_guest_gs_base(uint64_t base) { translation::state().gs_base = base; }

uint64_t slowlight::runtime::hash_of(Registers registers) {
  uint64_t hash = registers.rip;
  for (unsigned i = 0; i < 16; ++i) hash = mix(hash, registers.encoded(i));
  return hash;
}

namespace slowlight::contract {
namespace {

static_assert(offsetof(Registers, rax) == 48 && offsetof(Registers, rbx) == 80 && sizeof(Registers) == 144);
static_assert(sizeof(VectorState) == 832);

constexpr int kKernelIndexOfEncoded[] = {REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP,
                                         REG_RSI, REG_RDI, REG_R8,  REG_R9,  REG_R10, REG_R11,
                                         REG_R12, REG_R13, REG_R14, REG_R15};

constexpr uint32_t kMxcsrBits = 0xffff;
constexpr uint64_t kLegacyFeatures = 3;

}  // namespace

void Registers::store(greg_t* kernel) {
  for (unsigned number = 0; number < 16; ++number) kernel[kKernelIndexOfEncoded[number]] = encoded(number);
  kernel[REG_RIP] = rip;
  kernel[REG_EFL] = flags;
}

void Registers::load(const greg_t* kernel) {
  for (unsigned number = 0; number < 16; ++number) encoded(number) = kernel[kKernelIndexOfEncoded[number]];
  rip = kernel[REG_RIP];
  flags = kInitialFlags | (kernel[REG_EFL] & (kArithmeticFlags | kDirectionFlag | kAlignmentCheckFlag));
}

VectorState VectorState::initial() {
  VectorState state{};
  state.legacy.cwd = 0x37f;
  state.legacy.mxcsr = 0x1f80;
  return state;
}

void VectorState::save() { asm volatile("xsave64 %0" : "+m"(*this) : "a"(runtime::kVectorFeatures), "d"(0)); }

void VectorState::load() const {
  asm volatile("xrstor64 %0" : : "m"(*this), "a"(runtime::kVectorFeatures), "d"(0));
}

void VectorState::normalize() {
  legacy.fop = legacy.rip = legacy.rdp = 0;
  legacy.mxcsr &= kMxcsrBits;
  legacy.mxcr_mask = kMxcsrBits;
  std::ranges::fill(reserved, 0);
  const bool uses_avx = std::ranges::any_of(upper_halves, [](uint64_t word) { return word != 0; });
  features_in_use = uses_avx ? runtime::kVectorFeatures : kLegacyFeatures;
}

void VectorState::drop_idle_parts() {
  constexpr uint64_t kX87 = 1, kAvx = 4;
  const VectorState idle = initial();
  const auto is_idle = [&](size_t offset, size_t bytes) {
    return memcmp(reinterpret_cast<const char*>(this) + offset, reinterpret_cast<const char*>(&idle) + offset,
                  bytes) == 0;
  };
  if (is_idle(0, offsetof(_libc_fpstate, mxcsr)) && is_idle(offsetof(_libc_fpstate, _st), sizeof legacy._st))
    features_in_use &= ~kX87;
  if (is_idle(offsetof(VectorState, upper_halves), sizeof upper_halves)) features_in_use &= ~kAvx;
}

void ResidentState::save() {
  asm volatile("rdfsbase %0" : "=r"(fs_base));
  gs_base = runtime::guest_gs_base();
  vectors.save();
  wide.save();
}

void ResidentState::load() const {
  asm volatile("wrfsbase %0" : : "r"(fs_base));
  runtime::set_guest_gs_base(gs_base);
  vectors.load();
  wide.load();
}

}  // namespace slowlight::contract
