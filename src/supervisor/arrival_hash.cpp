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

const int kV = getenv("V") ? atoi(getenv("V")) : 1;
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
  const char* far(size_t at, char* to) const {
    if (v_ & 1) prefetch_line(next_ + at + 64);
    if (v_ & 2) asm volatile("prefetchnta %a0" : : "p"(next_ + at + 64));
    if (v_ & 4) asm volatile("prefetcht2 %a0" : : "p"(next_ + at + 64));
    if (v_ & 8) prefetch_line_to_write(to + at + 1024);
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
  int v_ = kV;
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

struct Quarters {
  [[gnu::target("avx2,aes")]] void add(const char* line) {
#pragma GCC unroll 4
    for (int i = 0; i < 4; ++i)
      lanes[i] = _mm_aesenc_si128(lanes[i], _mm_loadu_si128(reinterpret_cast<const __m128i*>(line) + i));
  }

  __m128i lanes[4];
};

struct Halves {
  [[gnu::target("avx2,aes,vaes")]] void add(const char* line) {
#pragma GCC unroll 2
    for (int i = 0; i < 2; ++i)
      lanes[i] = _mm256_aesenc_epi128(lanes[i], _mm256_loadu_si256(reinterpret_cast<const __m256i*>(line) + i));
  }

  __m256i lanes[2];
};

[[gnu::target("avx2")]] void copy_line(char* to, const char* from) {
#pragma GCC unroll 2
  for (int i = 0; i < 2; ++i)
    _mm256_store_si256(reinterpret_cast<__m256i*>(to) + i,
                       _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from) + i));
}

template <class Parts>
[[gnu::target("avx2,aes")]] void copy_in_parts(std::span<const Delivery> packets, char* to, uint64_t* state,
                                          StagingHints hints) {
  Parts hash;
  memcpy(hash.lanes, state, sizeof hash.lanes);
  const __m256i rewritten = _mm256_set_epi64x(0, 0, 0xff, 0xff00);
  __m256i made[2];
  char* const made_line = reinterpret_cast<char*>(made);
  Lines lines(packets, hints);
  for (const Delivery& packet : packets) {
    made[0] = made[1] = _mm256_broadcastsi128_si256(envelope(packet));
    hash.add(made_line);
    const size_t bytes = packet.bytes;
    const size_t staged = lines.advance();
    for (size_t at = 0; at < bytes; at += 64) {
      if (at == Body::kHeadBytes) {  // see copy_512
        const size_t last = (bytes - 1) / 64 * 64;
        for (const size_t end = std::min(last, staged); at < end; at += 64) {
          const char* from = lines.far(at, to);
          hash.add(from);
          copy_line(to + at, from);
        }
#pragma GCC unroll 4
        for (; at < last; at += 64) hash.add(lines.known(at));
      }
      if (bytes - at >= 64) {
        copy_line(made_line, lines[at]);
      } else {
        made[0] = made[1] = _mm256_setzero_si256();
        memcpy(made_line, lines[at], bytes - at);
      }
      if (at == 0) made[0] = _mm256_blendv_epi8(made[0], _mm256_zextsi128_si256(rewritten_fields(packet)), rewritten);
      hash.add(made_line);
      if (at < staged) copy_line(to + at, made_line);
    }
    to += staged;
  }
  memcpy(state, hash.lanes, sizeof hash.lanes);
}

[[gnu::target("avx2,aes"), gnu::flatten]] void copy_128(std::span<const Delivery> packets, char* to, uint64_t* state, StagingHints hints) {
  copy_in_parts<Quarters>(packets, to, state, hints);
}

[[gnu::target("avx2,aes,vaes"), gnu::flatten]] void copy_256(std::span<const Delivery> packets, char* to, uint64_t* state, StagingHints hints) {
  copy_in_parts<Halves>(packets, to, state, hints);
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
            const __m512i line = _mm512_loadu_si512(lines.far(at, to));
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
  static const Width width = [] {
    unsigned unused = 0;
    unsigned features = 0;
    __cpuid_count(7, 0, unused, unused, features, unused);
    if ((features & bit_VAES) == 0) return Width::k128;
    if (getenv("W")) return Width(atoi(getenv("W")));
    return __builtin_cpu_supports("avx512bw") ? Width::k512 : Width::k256;
  }();
  return width;
}

void ArrivalHash::copy_and_add(std::span<const Delivery> packets, char* staging, Width width,
                               StagingHints hints) {
  (width == Width::k512 ? copy_512 : width == Width::k256 ? copy_256 : copy_128)(packets, staging, lanes_.data(), hints);
}

uint64_t ArrivalHash::value() const {
  uint64_t hash = 0;
  for (uint64_t word : lanes_) hash = mix(hash, word);
  return hash;
}

}  // namespace slowlight::supervisor
