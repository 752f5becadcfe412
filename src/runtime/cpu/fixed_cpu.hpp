// The one CPU that guests see on every machine: x86-64-v3 cores with AES and PCLMUL, and without
// RDRAND, RDSEED, RDPID or AVX-512. Libraries choose their code paths by it, so it is part of every result.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/time.hpp"

namespace slowlight::runtime {

inline constexpr std::string_view kCpuVendor = "GenuineIntel";
inline constexpr std::string_view kCpuBrand = "Slowlight x86-64-v3 CPU @ 2.50GHz";
inline constexpr Duration kTscTick{400};

// XCR0: x87, SSE and AVX.
inline constexpr uint32_t kVectorFeatures = 7;

// The memory that sysinfo and /proc/meminfo show.
inline constexpr uint64_t kHostMemoryBytes = uint64_t{16} << 30;

inline constexpr std::string_view kKernelRelease = "6.1.0-slowlight";

struct CpuidResult {
  uint32_t eax, ebx, ecx, edx;
};

// On one of so many cores.
CpuidResult fixed_cpuid(uint32_t leaf, uint32_t subleaf, uint32_t core, uint32_t cores);

constexpr uint64_t tsc_at(Duration uptime) { return static_cast<uint64_t>(to_ps(uptime)) / to_ps(kTscTick); }

}  // namespace slowlight::runtime
