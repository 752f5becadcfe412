/* SPDX-License-Identifier: GPL-2.0-only */
/* What a module that finds CONFIG_X86 takes from this header to read its clock. */
#ifndef _ASM_LIBRARY_ASM_MSR_H
#define _ASM_LIBRARY_ASM_MSR_H
#include <asm/timex.h>
static inline unsigned long long rdtsc(void) { return get_cycles(); }
static inline unsigned long long rdtsc_ordered(void) { return get_cycles(); }
#endif
