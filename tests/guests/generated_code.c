// Generated code, which must neither see the real CPU nor slow to a halt.
#include <fenv.h>
#include <immintrin.h>
#include <stdint.h>
#include <sys/mman.h>

#include "cases.h"

#define RUN_UP "PXPXPXPXPXPXPXPXPXPXPXPXPXPX"  // push %rax; pop %rax
#define DRAW "\x48\x0f\xc7\xf0\xc3"            // rdrand %rax; ret
#define GENERATE(bytes) generate(bytes, sizeof(bytes) - 1)

typedef long (*function)(long);

static char* generate(const char* bytes, size_t count) {
  char* code = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memcpy(code, bytes, count);
  mprotect(code, 4096, PROT_READ | PROT_EXEC);
  return code;
}

static void draw(const char* code) { printf("%lx\n", ((function)code)(0)); }

// Each of these prints the host's first seeded number.
static void plain(void) { draw(GENERATE(DRAW)); }
static void after_a_jump(void) { draw(GENERATE(RUN_UP "\xeb\x01\xb8" DRAW)); }
static void after_a_call(void) { draw(GENERATE(RUN_UP "\xe8\x02\0\0\0\xc3\xe8" DRAW)); }
static void by_pointer(void) {
  const char* code = GENERATE(RUN_UP "\xc3\xb8" DRAW);
  ((function)code)(0);
  draw(code + sizeof RUN_UP + 1);
}

static int file;

static void write_draw(void) { (void)!pwrite(file, DRAW, sizeof DRAW, 64); }
static void store_draw(void) { strcpy((char*)mmap(NULL, 4096, PROT_WRITE, MAP_SHARED, file, 0) + 64, DRAW); }

static void added_later(int by_child) {
  file = memfd_create("code", 0);
  if (write(file, "\xc3", 1) != 1 || ftruncate(file, 4096) != 0) return;
  const char* code = mmap(NULL, 4096, PROT_READ | PROT_EXEC, MAP_SHARED, file, 0);
  ((function)code)(0);
  by_child ? (void)waitpid(start_child(store_draw), NULL, 0) : write_draw();
  draw(code + 64);
}

static void written_later(void) { added_later(0); }
static void stored_by_a_child(void) { added_later(1); }

static void estimates(void) {
  typedef __m128 (*vector_function)(__m128);
  const char* code = GENERATE(RUN_UP "\x0f\x53\xc0\xc3" RUN_UP "\xc5\xf8\x52\xc0\xc3");  // rcpps, vrsqrtps
  for (int round = 0; round < 2; ++round) {
    printf("%.9f %.9f\n", ((vector_function)code)(_mm_set1_ps(3))[0],
           ((vector_function)(code + sizeof RUN_UP + 3))(_mm_set1_ps(4))[0]);
  }
}

// Adds a constant that spells rdrand.
static void constant(void) {
  printf("%x\n",
         (unsigned)((function)GENERATE("\x31\xc0\x05\x0f\xc7\xf0\x50\xff\xcf\x75\xf7\xc3"))(30000000));
}

// As GCC's for a nested function, in a page that is written between all calls. Its target returns r10.
static void trampoline(void) {
  char* page = mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const char* target = GENERATE("\x4c\x89\xd0\xc3");
  memcpy(page, "\x49\xbb--------\x49\xba--------\x49\xff\xe3", 24);
  memcpy(page + 2, &target, sizeof target);
  long sum = 0;
  for (long i = 0; i < 200000; ++i) {
    memcpy(page + 12, &i, sizeof i);
    sum += ((function)page)(0);
  }
  printf("%ld\n", sum);
}

static void logarithms(void) {
  long double sum = 0;
  for (int i = 0; i < 300000; ++i) {
    long double result;
    asm volatile("fyl2x" : "=t"(result) : "0"((long double)(1 << i % 8)), "u"(1.0L) : "st(1)");
    sum += result;
  }
  printf("%.1Lf\n", sum);
}

#define COUNT "\x31\xc0\xff\xc0\xff\xcf\x75\xfa\xc3"  // a loop that returns its argument
#define OPEN_FRAME "\x55\x48\x8b\xec"

// As in Java's power: beside a hot loop, a function that is not reached until later, in which only a jump
// backwards leads to an estimate.
static void rare_estimate(void) {
  const char* code = GENERATE(COUNT OPEN_FRAME "\xeb\x21" RUN_UP "\x0f\x53\xc0\xeb\x02\xeb\xdd\xc9\xc3");
  printf("%d\n", (int)((function)code)(30000000));
  printf("%.9f\n", ((__m128(*)(__m128))(code + 9))(_mm_set1_ps(3))[0]);
}

static void unreached_estimate(void) {
  printf("%d\n", (int)((function)GENERATE(COUNT RUN_UP "\x0f\x53\xc0" RUN_UP "\xc3"))(30000000));
}

// Counts the bytes that change in data beside code. They spell fcos, fnstenv, fxsave and rcpps amid flawless
// instructions, and the last ones lie in a function, which jumps over them.
static void tables(void) {
  const char* entries[] = {"\xc0\xd9\xff\xff", "\xd9\x37PX", "\x0f\xae\x07P", "\x0f\x53\xc0P"};
  for (int way = 0; way < 8; ++way) {
    char bytes[512] = COUNT;
    if (way >= 4) memcpy(bytes + 55, OPEN_FRAME "\xe9\0\1\0\0", 10);
    for (int at = 64; at < 320; at += 4) memcpy(bytes + at, entries[way % 4], 4);
    memcpy(bytes + 320, "\xc9\xc3", 3);
    const char* code = generate(bytes, sizeof bytes);
    long changed = ((function)code)(1) - 1;
    for (size_t at = 0; at < sizeof bytes; ++at) changed += code[at] != bytes[at];
    printf("%ld\n", changed);
  }
}

#define FLIP_CHECK "\x9c\x81\x34\x24\0\0\4\0\x9d"  // pushf; xorl $0x40000, (%rsp); popf
#define GET_FLAGS "\x9c\x58"                       // pushf; pop %rax

// As Java's test for a 386, in a page that runs by steps. Then with a trap, and with a call.
static void alignment_check(void) {
  const char* ways[] = {GENERATE(FLIP_CHECK GET_FLAGS FLIP_CHECK "\xc3" RUN_UP DRAW),
                        GENERATE(FLIP_CHECK "\x0f\x31" GET_FLAGS FLIP_CHECK "\xc3"),
                        GENERATE(FLIP_CHECK "\x6a\x3f\x58\x0f\x05" GET_FLAGS FLIP_CHECK "\xc3")};  // uname
  static char names[512];
  for (int way = 0; way < 3; ++way) printf("%lx\n", ((function)ways[way])((long)names + 1) & 0x40000);
}

static void environment(void) {
  volatile long double value = 3;
  fenv_t seen;
  fegetenv(&seen);  // binds the symbol, which clears the pointers
  value = value + 1;
  fegetenv(&seen);
  printf("%x %x %x %x\n", seen.__control_word, seen.__eip, seen.__opcode, seen.__data_offset);
}

// Prints the x87's pointers from each form, and then what else differs between CPUs, and a restored value.
static void saved_state(void) {
  static _Alignas(64) uint32_t area[1024];
  volatile long double value = 3;
  value = value + 1;
  asm volatile("fnsave %0; frstor %0" : "+m"(area));
  printf("%x %x %x %x\n", area[3], area[4], area[5], area[6] & 0xffff);
  area[832 / 4] = 0xaa;
  double restored = 4;
  for (int form = 0; form < 2; ++form) {
    value = value + 1;
    if (form == 0) asm volatile("vzeroupper; xsave64 %0" : "+m"(area) : "a"(-1), "d"(-1));
    if (form == 1)
      asm volatile("vzeroupper; xsaveopt %0; xorps %1, %1; xrstor %0"
                   : "+m"(area), "+x"(restored)
                   : "a"(-1), "d"(-1));
    printf("%x %x %x %x\n", area[2], area[3], area[4], area[5]);
  }
  printf("%x %x %x %.1f %x\n", area[7], area[512 / 4], area[832 / 4], restored, area[520 / 4]);
}

MAIN_WITH_CASES(CASE(plain), CASE(after_a_jump), CASE(after_a_call), CASE(by_pointer), CASE(written_later),
                CASE(stored_by_a_child), CASE(estimates), CASE(constant), CASE(trampoline), CASE(logarithms),
                CASE(environment), CASE(saved_state), CASE(rare_estimate), CASE(alignment_check),
                CASE(tables), CASE(unreached_estimate))
