#include "rdma/cables.hpp"

#include <immintrin.h>

#include <algorithm>

namespace slowlight::rdma {
namespace {

constexpr size_t kRankedAtOnce = 32;

// Each one's place is the number of smaller keys, so nothing branches on the times.
[[gnu::target("avx2")]] void number_by_rank(std::span<Departure> packets, const int32_t* keys) {
  const uint32_t first_number = packets[0].sequence;
  for (size_t first = 0; first < packets.size(); first += kRankedAtOnce) {
    __m256i own[4], ranks[4];
#pragma GCC unroll 4
    for (int part = 0; part < 4; ++part) {
      own[part] = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(keys + first) + part);
      ranks[part] = _mm256_set1_epi32(static_cast<int32_t>(first_number));
    }
    for (size_t i = 0; i < packets.size(); ++i) {
      const __m256i key = _mm256_set1_epi32(keys[i]);
#pragma GCC unroll 4
      for (int part = 0; part < 4; ++part)
        ranks[part] = _mm256_sub_epi32(ranks[part], _mm256_cmpgt_epi32(own[part], key));
    }
    uint32_t numbers[kRankedAtOnce];
#pragma GCC unroll 4
    for (int part = 0; part < 4; ++part)
      _mm256_storeu_si256(reinterpret_cast<__m256i*>(numbers) + part, ranks[part]);
    for (size_t i = first; i < std::min(packets.size(), first + kRankedAtOnce); ++i)
      packets[i].sequence = numbers[i - first];
  }
}

}  // namespace

void Cables::renumber(size_t first, VirtualTime from) {
  constexpr size_t kRankedMax = 512;  // beyond it, a sort is quicker
  const std::span<Departure> packets = std::span(departures).subspan(first);
  if (packets.empty() || packets.front().nic == packets.back().nic) return;
  const auto key_of = [from](const Departure& packet) {
    return static_cast<int32_t>(to_ps(packet.start - from) * kHostNicsMax + packet.nic);
  };
  if (packets.size() > kRankedMax) {
    uint32_t number = packets[0].sequence;
    std::ranges::sort(packets, {}, key_of);
    for (Departure& packet : packets) packet.sequence = number++;
    return;
  }
  keys_.resize(kRankedMax);
  std::ranges::transform(packets, keys_.begin(), key_of);
  number_by_rank(packets, keys_.data());
}

}  // namespace slowlight::rdma
