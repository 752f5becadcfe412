// What a handler learns of a fault from the CPU's own words.
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>

static sigjmp_buf back;

static void describe(int signal, siginfo_t* info, void* context) {
  const greg_t* registers = ((ucontext_t*)context)->uc_mcontext.gregs;
  printf("signal %d, code %d, trap %lld, error %llx\n", signal, info->si_code, registers[REG_TRAPNO],
         registers[REG_ERR]);
  siglongjmp(back, 1);
}

int main(void) {
  const struct sigaction action = {.sa_sigaction = describe, .sa_flags = SA_SIGINFO};
  sigaction(SIGSEGV, &action, NULL);
  sigaction(SIGILL, &action, NULL);
  char* page = mmap(NULL, 3 * 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  volatile char* bytes = page;
  bytes[0] = 1;
  mprotect(page, 4096, PROT_READ);
  mprotect(page + 4096, 4096, PROT_NONE);
  munmap(page + 8192, 4096);
  if (!sigsetjmp(back, 1)) bytes[0] = 2;
  if (!sigsetjmp(back, 1)) ((void (*)(void))page)();
  if (!sigsetjmp(back, 1)) (void)bytes[4096];
  if (!sigsetjmp(back, 1)) bytes[4096] = 2;
  if (!sigsetjmp(back, 1)) bytes[8192] = 2;
  if (!sigsetjmp(back, 1)) __builtin_trap();
}
