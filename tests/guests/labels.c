// Labels that only a table leads to, directly after an instruction that the runtime carries out.
#include <stdio.h>

// Each returns 5 more than its argument's entry adds. Entry 0 reads the counter, and falls through to
// entry 1.
int by_distance(long entry), by_address(long entry), into_cold_part(long entry);

#define FUNCTION(name, code)                                                                               \
  ".type " name ", @function\n" name ": .cfi_startproc\n" code "\n.cfi_endproc\n.size " name ", . - " name \
  "\n"
#define CASES "1: rdtsc\n2: xor %eax, %eax\nadd $5, %eax\nadd %edi, %eax\nret\n"
#define SWITCH "lea 3f(%rip), %rcx\nmovslq (%rcx,%rdi,4), %rax\nadd %rcx, %rax\njmp *%rax\n"
#define TABLE ".pushsection .rodata\n.balign 4\n3: .long 1b - 3b, 2b - 3b\n.popsection\n"

asm(".text\n" FUNCTION("by_distance", SWITCH CASES) TABLE
    FUNCTION("by_address", "test %edi, %edi\njz 1f\njmp *3f(%rip)\n" CASES) ".pushsection .data\n.balign 8\n3: .quad 2b\n.popsection\n"
    FUNCTION("into_cold_part", SWITCH) FUNCTION("cold_part", CASES) TABLE);

int main(void) {
  for (long entry = 0; entry < 2; ++entry)
    printf("%d %d %d\n", by_distance(entry), by_address(entry), into_cold_part(entry));
}
