/* SPDX-License-Identifier: GPL-2.0-only */
#ifndef _ASM_LIBRARY_ASM_EXTABLE_H
#define _ASM_LIBRARY_ASM_EXTABLE_H
#ifdef CONFIG_LIBRARY_BPF /* as bpf/jit.c fills it in */
struct exception_table_entry {
	unsigned long insn, fixup, data;
};
#else
#include <asm-generic/extable.h>
#endif
#endif
