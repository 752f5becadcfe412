/* SPDX-License-Identifier: GPL-2.0-only */
/* What stands in for the instructions of asm/instructions.h. These change no other register, and no flag. */
#include <linux/export.h>

.macro begin name
	.globl \name
	.type \name, @function
\name:
	push %rbp; mov %rsp, %rbp
	pushf; push %rcx; push %rsi; push %rdi; push %r8; push %r9; push %r10; push %r11
.endm

.macro finish name
	pop %r11; pop %r10; pop %r9; pop %r8; pop %rdi; pop %rsi; pop %rcx; popf; pop %rbp
	ret
	.size \name, . - \name
.endm

	.text
begin library_rdtsc
	call get_cycles
	mov %rax, %rdx; shr $32, %rdx; mov %eax, %eax
finish library_rdtsc
EXPORT_SYMBOL(library_rdtsc)

begin library_rdrand
	push %rax; push %rdx
	lea library_random(%rip), %rdi; mov $1, %esi
	call arch_get_random_longs
	pop %rdx; pop %rax
finish library_rdrand
EXPORT_SYMBOL(library_rdrand)

	.bss
	.balign 8
	.globl library_random
library_random:
	.zero 8
EXPORT_SYMBOL(library_random)
