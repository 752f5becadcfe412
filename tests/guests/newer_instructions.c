// Instructions that the fixed CPU lacks, and that a program built for another runs all the same.
#include <immintrin.h>
#include <stdint.h>

#include "cases.h"

// Prints the packed area's header and the fields that tell a maker, and then what xrstor has brought back.
static void packed_state(void) {
  static _Alignas(64) uint64_t area[1024];
  uint64_t words[4] = {1, 2, 3, 4};
  asm volatile(
      "fld1; fstp %%st; vmovdqu (%1), %%ymm3; xsavec64 (%0); vzeroall; xrstor64 (%0); vmovdqu %%ymm3, (%1)"
      :
      : "r"(area), "r"(words), "a"(0xe7), "d"(0)
      : "xmm3", "memory");
  printf("%lx %lx %lx %lx %lx\n", area[64], area[65], area[1], area[3] >> 32, words[3]);
}

static void print_floats(const float* lanes) {
  for (int i = 0; i < 16; ++i) printf("%.9g%c", lanes[i], i == 15 ? '\n' : ' ');
}

// zmm1 and zmm17 begin as nines, zmm2 and zmm18 as sevens, and k1 has the even lanes.
#define ESTIMATE(instruction, result)                                                       \
  asm volatile(                                                                             \
      "vbroadcastss (%1), %%zmm1; vbroadcastss 4(%1), %%zmm2; vmovaps %%zmm1, %%zmm17;"     \
      "vmovaps %%zmm2, %%zmm18; kmovw %2, %%k1;" instruction "; vmovups %%" result ", (%0)" \
      :                                                                                     \
      : "r"(lanes), "r"((float[]){9, 7}), "r"(0x5555)                                       \
      : "xmm1", "xmm2", "memory");                                                          \
  print_floats(lanes)

__attribute__((target("avx512f"))) static void print_double_estimate(void) {
  volatile double three = 3;
  printf("%.17g\n", _mm512_rcp14_pd(_mm512_set1_pd(three))[7]);
}

static void wide_estimates(void) {
  float lanes[16];
  ESTIMATE("vrsqrt14ps %%zmm17, %%zmm2", "zmm2");
  ESTIMATE("vrsqrt14ps %%zmm1, %%zmm18%{%%k1%}", "zmm18");
  ESTIMATE("vrsqrt14ps (%1)%{1to8%}, %%ymm2%{%%k1%}%{z%}", "zmm2");
  ESTIMATE("vrsqrt14ss %%xmm1, %%xmm18, %%xmm17", "zmm17");
  print_double_estimate();
}

__attribute__((target("rtm"))) static void transaction(void) {
  const unsigned status = _xbegin();
  _xabort(1);
  printf("%u %d\n", status, _xtest());
}

// Each adds a digit, and all leave the stack as it was.
static void far_transfers(void) {
  long digits = 0, moved;
  asm volatile(
      "lea -128(%%rsp), %%rsp; mov %%rsp, %1;"
      "push $0; push $0x33; lea 1f(%%rip), %%rdx; push %%rdx; lretq $8; ud2; 1: add $1, %0;"
      "mov $0x2b, %%edx; wrgsbase %%rsp; mov %%edx, %%gs; rdgsbase %%rdx; lea 20(%0, %%rdx), %0;"
      "wrgsbase %%rsp; push $0x2b; pop %%gs; rdgsbase %%rdx; lea 300(%0, %%rdx), %0;"
      "sub %%rsp, %1; lea 128(%%rsp), %%rsp"
      : "+r"(digits), "=&r"(moved)
      :
      : "rdx", "cc", "memory");
  printf("%ld %ld\n", digits, moved);
}

// Only for a program that lies below 4 GiB.
static void far_call(void) {
  long moved;
  uint32_t pointer[] = {0, 0x33};
  asm volatile(
      "lea -128(%%rsp), %%rsp; mov %%rsp, %0; lea 1f(%%rip), %%edx; mov %%edx, (%1); lcall *(%1);"
      "lea 2f(%%rip), %%edx; mov %%edx, (%1); ljmp *(%1);"
      "1: sub %%rsp, %0; lretl; 2: lea 128(%%rsp), %%rsp"
      : "=&r"(moved)
      : "r"(pointer)
      : "rdx", "cc", "memory");
  printf("%ld\n", moved);
}

MAIN_WITH_CASES(CASE(packed_state), CASE(wide_estimates), CASE(transaction), CASE(far_transfers),
                CASE(far_call))
