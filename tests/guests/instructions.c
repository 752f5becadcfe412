// Runs the instructions that could show the real machine, from known functions and from other places.
// Prints "name value" lines. Only for emulated runs.
#include <setjmp.h>
#include <signal.h>
#include <stdint.h>
#include <sys/mman.h>

#include "cases.h"

// Between two labels: a function of no arguments that can be copied, with neither a size nor unwind
// information.
#define SNIPPET(name, code)                                                                  \
  extern const char snippet_##name[], snippet_##name##_end[];                                \
  __asm__(".pushsection .text\n.balign 16\nsnippet_" #name ": " code "; ret\nsnippet_" #name \
          "_end:\n.popsection");                                                             \
  __attribute__((naked)) static void known_##name(void) { __asm__(code "; ret"); }

// Leaves the page suspect for good.
#define STEPPED "jmp 2f; rdrand %eax; ret; 2: "

SNIPPET(rdrand, "rdrand %r9; mov %r9, %rax")
SNIPPET(rdseed, "xor %eax, %eax; rdseed %ax")
SNIPPET(prefixed, ".byte 0x2e, 0x3e; rdrand %eax")
SNIPPET(rdpid, "mov $5, %eax; rdpid %rax")
SNIPPET(rdtscp, "mov $5, %ecx; rdtscp; mov %rcx, %rax")
SNIPPET(xgetbv, "xor %ecx, %ecx; xgetbv")
SNIPPET(cpuid, "push %rbx; mov $1, %eax; cpuid; mov %rbx, %rax; pop %rbx")
SNIPPET(lsl, "mov $0x7b, %ecx; or $-1, %r8; lsl %ecx, %r8d; mov %r8, %rax")
SNIPPET(lsl_memory, "push $0x33; lsl (%rsp), %eax; pop %rcx")
SNIPPET(lsl_absent, "mov $0x5b, %ecx; xor %eax, %eax; lsl %ecx, %edx; setnz %al")
SNIPPET(sldt, "or $-1, %rax; sldt %eax")
SNIPPET(str, "push $0; str (%rsp); pop %rax")
SNIPPET(smsw, "smsw %eax")
SNIPPET(sgdt, "sgdt -10(%rsp); mov -8(%rsp), %rax")
SNIPPET(sidt, "sidt -10(%rsp); mov -8(%rsp), %rax")
SNIPPET(in_a_row,
        "sgdt -26(%rsp); sldt %eax; str %ecx; sidt -10(%rsp); movzwl -10(%rsp), %edx; lsl %ecx, %ecx; mov "
        "$0x7b, %al; lsl %eax, %eax; add %edx, %eax")
SNIPPET(rdpmc, "xor %ecx, %ecx; rdpmc")
SNIPPET(rdpru, "xor %ecx, %ecx; .byte 0x0f, 0x01, 0xfd")
SNIPPET(rdpkru, "xor %ecx, %ecx; rdpkru")
SNIPPET(constant, "mov $0xc3f0c70f, %eax")                                 // only spells rdrand
SNIPPET(with_call, STEPPED "mov $102, %eax; syscall")                      // getuid
SNIPPET(flags, STEPPED "pushf; mov (%rsp), %eax; popf; and $0x100, %eax")  // the trap flag
SNIPPET(endless, STEPPED "1: jmp 1b")

struct snippet {
  const char *name, *begin, *end;
  void (*known)(void);
};

#define ENTRY(name) \
  { #name, snippet_##name, snippet_##name##_end, known_##name }

static const struct snippet kSnippets[] = {
    ENTRY(rdrand), ENTRY(rdseed),   ENTRY(prefixed),   ENTRY(rdpid),      ENTRY(rdtscp), ENTRY(xgetbv),
    ENTRY(cpuid),  ENTRY(lsl),      ENTRY(lsl_memory), ENTRY(lsl_absent), ENTRY(sldt),   ENTRY(str),
    ENTRY(smsw),   ENTRY(sgdt),     ENTRY(sidt),       ENTRY(in_a_row),   ENTRY(rdpmc),  ENTRY(rdpru),
    ENTRY(rdpkru), ENTRY(constant), ENTRY(with_call),  ENTRY(flags)};

enum { kPage = 4096, kAnyAccess = PROT_READ | PROT_WRITE | PROT_EXEC };

static sigjmp_buf on_fault;

static void leave(int signal) { siglongjmp(on_fault, signal); }

static uint64_t call(const void* code) {
  uint64_t (*volatile function)(void) = code;
  return function();
}

static void run_all(const void* (*place)(const struct snippet*)) {
  signal(SIGSEGV, leave);
  signal(SIGILL, leave);
  for (volatile size_t i = 0; i < sizeof kSnippets / sizeof *kSnippets; ++i) {
    const int signal = sigsetjmp(on_fault, 1);
    if (signal != 0) {
      printf("%s SIG%s\n", kSnippets[i].name, sigabbrev_np(signal));
    } else {
      printf("%s %lx\n", kSnippets[i].name, call(place(&kSnippets[i])));
    }
  }
}

static char* map(int protection) {
  return mmap(NULL, 2 * kPage, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

// Runs harmless code there first, so that the page has been found clean.
static const void* rewrite(char* writable, const char* executable, const struct snippet* snippet) {
  memset(writable, 0xc3, 64);
  call(executable);
  memcpy(writable, snippet->begin, snippet->end - snippet->begin);
  return executable;
}

static const void* in_function(const struct snippet* snippet) { return snippet->known; }
static const void* in_text(const struct snippet* snippet) { return snippet->begin; }

static const void* in_protected(const struct snippet* snippet) {
  char* pages = map(PROT_READ | PROT_WRITE);
  memcpy(pages + 333, snippet->begin, snippet->end - snippet->begin);
  mprotect(pages, kPage, PROT_READ | PROT_EXEC);
  return pages + 333;
}

static const void* in_writable(const struct snippet* snippet) {
  char* pages = map(kAnyAccess);
  return rewrite(pages, pages, snippet);
}

static const void* in_two_pages(const struct snippet* snippet) {
  char* place = map(kAnyAccess) + kPage - 3;
  return rewrite(place, place, snippet);
}

static const void* in_alias(const struct snippet* snippet) {
  const int fd = memfd_create("code", 0);
  if (ftruncate(fd, kPage) != 0) abort();
  char* writable = mmap(NULL, kPage, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  return rewrite(writable, mmap(NULL, kPage, PROT_READ | PROT_EXEC, MAP_SHARED, fd, 0), snippet);
}

static const void* in_read_buffer(const struct snippet* snippet) {
  char* pages = map(kAnyAccess);
  const long bytes = snippet->end - snippet->begin;
  int ends[2];
  *pages = (char)0xc3;
  call(pages);
  if (pipe(ends) != 0 || write(ends[1], snippet->begin, bytes) != bytes ||
      read(ends[0], pages, bytes) != bytes)
    abort();
  return pages;
}

// The code completes its own first instruction.
static const void* in_self_modifying(const struct snippet* snippet) {
  char* pages = map(kAnyAccess);
  const long bytes = snippet->end - snippet->begin;
  const char* escape = memchr(snippet->begin, 0x0f, bytes);
  const char at = (char)(escape - snippet->begin);
  const char store[] = {(char)0xc6, 0x05, at, 0, 0, 0, 0x0f};  // movb $0x0f, at(%rip)
  memcpy(pages, store, sizeof store);
  memcpy(pages + sizeof store, snippet->begin, bytes);
  pages[sizeof store + at] = 0;
  return pages;
}

static void known(void) { run_all(in_function); }
static void unknown(void) { run_all(in_text); }
static void protected_later(void) { run_all(in_protected); }
static void rewritten(void) { run_all(in_writable); }
static void across_pages(void) { run_all(in_two_pages); }
static void aliased(void) { run_all(in_alias); }
static void read_in(void) { run_all(in_read_buffer); }
static void self_modifying(void) { run_all(in_self_modifying); }
static void endless(void) { call(in_protected(&(struct snippet)ENTRY(endless))); }

MAIN_WITH_CASES(CASE(known), CASE(unknown), CASE(protected_later), CASE(rewritten), CASE(across_pages),
                CASE(aliased), CASE(read_in), CASE(self_modifying), CASE(endless))
