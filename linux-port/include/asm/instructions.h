/* SPDX-License-Identifier: GPL-2.0-only */
/*
 * Comes before every source file. The instructions that would show the real machine become calls, to
 * kernel/instructions.S.
 */
#ifndef _ASM_LIBRARY_ASM_INSTRUCTIONS_H
#define _ASM_LIBRARY_ASM_INSTRUCTIONS_H
/* clang-format off */
asm(".macro library_call name; lea -128(%rsp), %rsp; call \\name; lea 128(%rsp), %rsp; .endm\n"
    ".macro rdtsc; library_call library_rdtsc; .endm\n"
    ".macro rdtscp; rdtsc; mov $0, %ecx; .endm\n"
    ".macro rdpid to; mov $0, \\to; .endm\n"
    ".macro cpuid; mov $0, %eax; mov $0, %ebx; mov $0, %ecx; mov $0, %edx; .endm\n"
    ".macro rdrand to; library_call library_rdrand; mov library_random(%rip), \\to; stc; .endm\n"
    ".macro rdseed to; rdrand \\to; .endm\n");
/* clang-format on */
#endif
