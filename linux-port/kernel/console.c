// SPDX-License-Identifier: GPL-2.0-only
/* printk, backtraces and panics. */
#include <linux/console.h>
#include <linux/panic_notifier.h>
#include <linux/sched/debug.h>
#include <linux/sched/task_stack.h>
#include <linux/seq_buf.h>
#include "library.h"

#define FRAMES_MAX 32

/* One line of the boot gives the image's sizes. They would tie every digest to how the kernel was laid out. */
static void console_write(struct console *console, const char *text, unsigned int bytes)
{
	if (library.booted || !strnstr(text, "K kernel code, ", bytes))
		HOST(print)(text, bytes);
}

static struct console console = {
	.name = "host",
	.write = console_write,
	.flags = CON_PRINTBUFFER | CON_ENABLED,
	.index = -1,
};

const char *library_backtrace(unsigned long ip, unsigned long sp, unsigned long bp)
{
	static char text[FRAMES_MAX * 96];
	struct seq_buf lines;
	int depth = 0;

	seq_buf_init(&lines, text, sizeof(text));
	seq_buf_printf(&lines, "#%-2d %pS\n", depth++, (void *)ip);
	if (!__kernel_text_address(ip) && object_is_on_stack((void *)sp)) /* a call through a bad pointer */
		seq_buf_printf(&lines, "#%-2d %pB\n", depth++, *(void **)sp);
	for (void **frame = (void **)bp; depth < FRAMES_MAX && object_is_on_stack(frame) && frame[1]; frame = *frame)
		seq_buf_printf(&lines, "#%-2d %pB\n", depth++, frame[1]);
	return seq_buf_str(&lines);
}

static __always_inline const char *own_backtrace(void)
{
	return library_backtrace(_RET_IP_, 0, *(unsigned long *)__builtin_frame_address(0));
}

void show_stack(struct task_struct *task, unsigned long *sp, const char *level)
{
	const char *line, *end;

	if (task && task != current)
		return;
	for (line = own_backtrace(); (end = strchr(line, '\n')); line = end + 1)
		printk("%s%.*s\n", level, (int)(end - line), line);
}

static int on_panic(struct notifier_block *block, unsigned long event, void *reason)
{
	console_flush_on_panic(CONSOLE_FLUSH_PENDING);
	HOST(panic)(reason, own_backtrace());
	return NOTIFY_DONE;
}

void __init library_init_console(void)
{
	static struct notifier_block panic_block = { .notifier_call = on_panic };

	atomic_notifier_chain_register(&panic_notifier_list, &panic_block);
	register_console(&console);
}
