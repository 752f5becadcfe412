/* SPDX-License-Identifier: GPL-2.0-only */
#ifndef _ASM_LIBRARY_ASM_PROCESSOR_H
#define _ASM_LIBRARY_ASM_PROCESSOR_H
#include <asm/ptrace.h>
#define TASK_SIZE (1UL << 47)
#define TASK_UNMAPPED_BASE 0
#ifndef __ASSEMBLY__
struct library_call;
struct task_struct;
struct thread_struct {
	void *sp;
	int (*fn)(void *);
	void *arg;
	struct library_call *call; /* that it is carrying out */
	struct pt_regs regs;
#ifdef CONFIG_LIBRARY_BPF
	int own_descriptor_is_next; /* see bpf/descriptors.c */
#endif
};
#define INIT_THREAD \
	{ \
	}
#define task_pt_regs(task) (&(task)->thread.regs)
#define KSTK_EIP(task) 0UL
#define KSTK_ESP(task) 0UL
static inline unsigned long __get_wchan(struct task_struct *task) { return 0; }
void cpu_relax(void);
#endif
#endif
