#include "supervisor/arrival_hash.hpp"

#include <cpuid.h>
#include <immintrin.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/prefetch.hpp"
#include "base/random.hpp"

namespace slowlight::supervisor {
namespace {

// The bytes of an IP header that the fabric may change: TOS and TTL. A trimmed packet comes with its new
// length.
constexpr uint64_t kRewrittenBytes = 0b1'0000'0010;

__m128i rewritten_fields(const Delivery& packet) {
  return _mm_set_epi64x(packet.ttl, uint64_t{packet.tos} << 8);
}

// Where a packet's bytes from Body::kHeadBytes on are, counted from its start.
const char* far_base(const Delivery& packet) {
  return packet.body.tail != nullptr ? packet.body.tail - Body::kHeadBytes : packet.body.head;
}

// Goes through an activation's packets. Bodies come from memory, so the next that is to be copied is
// prefetched while one is.
class Lines {
 public:
  Lines(std::span<const Delivery> packets, StagingHints hints) : left_(packets), hints_(hints) {}

  // Moves to the next packet, and returns how many of its bytes are staged.
  size_t advance() {
    const Delivery& packet = left_.front();
    const bool is_head_only = hints_.heads_only & 1;
    left_ = left_.subspan(1);
    hints_.heads_only >>= 1;
    head_ = packet.body.head;
    far_ = far_base(packet);
    if (is_head_only) return Body::kHeadBytes;
    if (packet.bytes > Body::kHeadBytes) next_ = next_to_copy();
    return staged_bytes(packet.bytes);
  }

  // A line of the packet, by its offset. The last two are for those beyond its head.
  const char* operator[](size_t at) const { return at < Body::kHeadBytes ? head_ + at : far_ + at; }
  const char* known(size_t at) const { return far_ + at; }
  const char* far(size_t at) const {
    prefetch_line(next_ + at + 64);
    return far_ + at;
  }

 private:
  const char* next_to_copy() const {
    uint64_t heads_only = hints_.heads_only;
    for (const Delivery& packet : left_) {
      if (packet.bytes > Body::kHeadBytes && !(heads_only & 1)) return far_base(packet);
      heads_only >>= 1;
    }
    for (const Delivery& packet : hints_.upcoming) {
      if (packet.bytes > Body::kHeadBytes) return far_base(packet);
    }
    return far_;
  }

  std::span<const Delivery> left_;
  StagingHints hints_;
  const char* head_ = nullptr;
  const char* far_ = nullptr;
  const char* next_ = nullptr;
};

// What is hashed before a packet's bytes, in every lane. The TOS lies between the halves of the source, and
// every digest depends on that.
__m128i envelope(const Delivery& packet) {
  static_assert(kNicsMax <= 1 << 24);
  const uint64_t source = packet.source.number;
  const uint64_t identity =
      source >> 16 << 56 | uint64_t{packet.tos} << 48 | (source & 0xffff) << 32 | packet.sequence;
  return _mm_set_epi64x(static_cast<int64_t>(identity), to_ps(packet.time));
}

// Also copies it, unless `to` is null.
[[gnu::target("avx2,aes"), gnu::always_inline]] inline void add_line(__m128i (&lanes)[4], const char* from,
                                                                     char* to) {
#pragma GCC unroll 4
  for (int i = 0; i < 4; ++i)
    lanes[i] = _mm_aesenc_si128(lanes[i], _mm_loadu_si128(reinterpret_cast<const __m128i*>(from) + i));
  if (to == nullptr) return;
#pragma GCC unroll 2
  for (int i = 0; i < 2; ++i)
    _mm256_store_si256(reinterpret_cast<__m256i*>(to) + i,
                       _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from) + i));
}

// Whole lines that are not copied, in half the instructions.
[[gnu::target("avx2,vaes")]] void add_lines_256(__m128i (&lanes)[4], const char* from, const char* end) {
  __m256i low = _mm256_set_m128i(lanes[1], lanes[0]), high = _mm256_set_m128i(lanes[3], lanes[2]);
#pragma GCC unroll 4
  for (; from != end; from += 64) {
    low = _mm256_aesenc_epi128(low, _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from)));
    high = _mm256_aesenc_epi128(high, _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from) + 1));
  }
  _mm256_storeu_si256(reinterpret_cast<__m256i*>(lanes), low);
  _mm256_storeu_si256(reinterpret_cast<__m256i*>(lanes) + 1, high);
}

[[gnu::target("avx2,aes")]] void copy_128(std::span<const Delivery> packets, char* to, uint64_t* state,
                                          StagingHints hints) {
  __m128i lanes[4];
  memcpy(lanes, state, sizeof lanes);
  const __m128i rewritten = _mm_set_epi64x(0xff, 0xff00);
  Lines lines(packets, hints);
  for (const Delivery& packet : packets) {
#pragma GCC unroll 4
    for (__m128i& lane : lanes) lane = _mm_aesenc_si128(lane, envelope(packet));
    const uint32_t staged = lines.advance();
    for (uint32_t at = 0; at < packet.bytes; at += 64) {
      if (at >= Body::kHeadBytes) {  // see copy_512
        for (; at + 64 < std::min<uint32_t>(packet.bytes, staged); at += 64)
          add_line(lanes, lines.far(at), to + at);
        static const bool v = getenv("V256");
        if (const uint32_t last = (packet.bytes - 1) / 64 * 64; v && at < last) {
          __m128i copy[4] = {lanes[0], lanes[1], lanes[2], lanes[3]};
          add_lines_256(copy, lines.known(at), lines.known(last));
          lanes[0] = copy[0], lanes[1] = copy[1], lanes[2] = copy[2], lanes[3] = copy[3];
          at = last;
        }
        for (; at + 64 < packet.bytes; at += 64) add_line(lanes, lines.known(at), nullptr);
      }
      const char* from = lines[at];
      char padded[64];
      if (packet.bytes - at < 64) {
        memset(padded, 0, 64);
        from = static_cast<const char*>(memcpy(padded, from, packet.bytes - at));
      }
#pragma GCC unroll 4
      for (int i = 0; i < 4; ++i) {
        __m128i part = _mm_loadu_si128(reinterpret_cast<const __m128i*>(from) + i);
        if (i == 0 && at == 0) part = _mm_blendv_epi8(part, rewritten_fields(packet), rewritten);
        if (at < staged) _mm_store_si128(reinterpret_cast<__m128i*>(to + at) + i, part);
        lanes[i] = _mm_aesenc_si128(lanes[i], part);
      }
    }
    to += staged;
  }
  memcpy(state, lanes, sizeof lanes);
}

[[gnu::target("avx512bw,vaes,bmi2")]] void copy_512(std::span<const Delivery> packets, char* to,
                                                    uint64_t* state, StagingHints hints) {
  __m512i lanes = _mm512_load_si512(state);
  Lines lines(packets, hints);
  for (const Delivery& packet : packets) {
    lanes = _mm512_aesenc_epi128(lanes, _mm512_maskz_broadcast_i32x4(0xffff, envelope(packet)));
    const size_t bytes = packet.bytes;
    const size_t staged = lines.advance();
    for (size_t at = 0; at < bytes; at += 64) {
      // The hash takes four cycles a line, and only a bare loop keeps up with that.
      if (at == Body::kHeadBytes) {
        const size_t last = (bytes - 1) / 64 * 64;
        if (staged > at) {
#pragma GCC unroll 2
          for (; at < last; at += 64) {
            const __m512i line = _mm512_loadu_si512(lines.far(at));
            _mm512_store_si512(to + at, line);
            lanes = _mm512_aesenc_epi128(lanes, line);
          }
        }
#pragma GCC unroll 4
        for (; at < last; at += 64) lanes = _mm512_aesenc_epi128(lanes, _mm512_loadu_si512(lines.known(at)));
      }
      const char* from = lines[at];
      __m512i line = bytes - at >= 64 ? _mm512_loadu_si512(from)
                                      : _mm512_maskz_loadu_epi8(_bzhi_u64(~0ULL, bytes - at), from);
      if (at == 0)
        line = _mm512_mask_mov_epi8(line, kRewrittenBytes, _mm512_zextsi128_si512(rewritten_fields(packet)));
      if (at < staged) _mm512_store_si512(to + at, line);
      lanes = _mm512_aesenc_epi128(lanes, line);
    }
    to += staged;
  }
  _mm512_store_si512(state, lanes);
}

}  // namespace

ArrivalHash::Width ArrivalHash::widest() {
  static const bool wide = [] {
    unsigned unused = 0;
    unsigned features = 0;
    __cpuid_count(7, 0, unused, unused, features, unused);
    return __builtin_cpu_supports("avx512bw") && (features & bit_VAES) != 0;
  }();
  return wide && !getenv("NARROW") ? Width::k512 : Width::k128;
}

void ArrivalHash::copy_and_add(std::span<const Delivery> packets, char* staging, Width width,
                               StagingHints hints) {
  (width == Width::k512 ? copy_512 : copy_128)(packets, staging, lanes_.data(), hints);
}

uint64_t ArrivalHash::value() const {
  uint64_t hash = 0;
  for (uint64_t word : lanes_) hash = mix(hash, word);
  return hash;
}

}  // namespace slowlight::supervisor
