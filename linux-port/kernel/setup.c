// SPDX-License-Identifier: GPL-2.0-only
/* Booting, randomness, and the hooks that every architecture must have. */
#include <linux/delay.h>
#include <linux/mm.h>
#include <linux/moduleparam.h>
#include <linux/ptrace.h>
#include <linux/random.h>
#include <linux/reboot.h>
#include <linux/sched/debug.h>
#include <linux/seq_file.h>
#include <linux/slab.h>
#include <asm/archrandom.h>
#include <asm/sections.h>
#include <asm/setup.h>
#include <trace/events/initcall.h>
#include "library.h"

/* SplitMix64. The kernel takes it for a hardware generator, so its own pool is ready at once. */
size_t arch_get_random_longs(unsigned long *values, size_t count)
{
	u64 z = library.seed += 0x9e3779b97f4a7c15;

	z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
	z = (z ^ z >> 27) * 0x94d049bb133111eb;
	*values = z ^ z >> 31;
	return 1;
}

void __init setup_arch(char **command_line)
{
	/* rdinit names something that exists, so that no root file system is looked for. */
	strscpy(boot_command_line, "rdinit=/ loglevel=8 thash_entries=2048 tcpmhash_entries=512", COMMAND_LINE_SIZE);
	*command_line = boot_command_line;
	library_init_console();
	setup_initial_init_mm(_stext, _etext, _edata, _end);
	library_init_memory();
}

/* A built-in module that dislikes a parameter stays out, and Linux boots without it. */
static void on_initcall(void *unused, initcall_t start, int result)
{
	if (result != -EINVAL && result != -ERANGE)
		return;
	pr_err("%ps failed with errno %d\n", start, -result);
	library.refused_parameters = 1;
}

/* Before any module starts. On the command line itself, a bad value would only be mentioned in the log. */
static int __init set_parameters(void)
{
	char *words = kstrdup(library.parameters, GFP_KERNEL | __GFP_NOFAIL);

	library.refused_parameters =
		parse_args("host.linux.parameters", words, __start___param, __stop___param - __start___param, SHRT_MIN,
			   SHRT_MAX, NULL, NULL) != NULL;
	if (*library.parameters && register_trace_initcall_finish(on_initcall, NULL))
		panic("cannot watch modules start");
	return 0;
}
early_initcall(set_parameters);

/* This is the first hook after the kernel has counted its memory. */
void __init init_IRQ(void) { library_promise_memory(); }

void calibrate_delay(void) {}
void machine_halt(void) { panic("halt"); }
void machine_power_off(void) { panic("power off"); }
void machine_restart(char *command) { panic("restart"); }
void flush_thread(void) {}
void show_regs(struct pt_regs *regs) {}
void ptrace_disable(struct task_struct *task) {}
long arch_ptrace(struct task_struct *task, long request, unsigned long address, unsigned long data) { return -EIO; }

static void *no_cpus(struct seq_file *file, loff_t *position) { return NULL; }
static void stop_cpus(struct seq_file *file, void *item) {}
const struct seq_operations cpuinfo_op = { .start = no_cpus, .stop = stop_cpus };
