// SPDX-License-Identifier: GPL-2.0-only
/*
 * The host plays user mode. Its calls are carried out by a pool of tasks, which grows as they block. The last to
 * finish stays current and runnable, so a call or an interrupt costs two stack switches. Linux's scheduler and its
 * tick-stopping run only when a call blocks, a kernel thread wakes, or a whole tick passes without a call.
 */
#include <linux/resume_user_mode.h>
#include <linux/sched/signal.h>
#include <linux/sched/stat.h>
#include <linux/uaccess.h>
#include "library.h"

struct sleeper {
	struct list_head node;
	struct task_struct *task;
};

static struct library_call *first_pending, **pending_end = &first_pending;
static LIST_HEAD(sleepers);
static unsigned int tasks_without_call = 1;
static bool resting; /* the current task waits for a call */

void library_submit(struct library_call *call)
{
	struct sleeper *sleeper = list_first_entry_or_null(&sleepers, struct sleeper, node);

	*pending_end = call;
	pending_end = &call->next;
	if ((!resting || call != first_pending) && sleeper) {
		list_del_init(&sleeper->node);
		wake_up_process(sleeper->task);
	}
}

void library_resume(struct library_call *call) { wake_up_process(call->task); }

void library_interrupt(struct library_call *call)
{
	call->interrupted = 1;
	if (!call->task)
		return;
	set_tsk_thread_flag(call->task, TIF_SIGPENDING);
	wake_up_state(call->task, TASK_INTERRUPTIBLE);
}

/* Memory that is out of reach for now is waited for, as a page is that must be read from a disk. */
static bool reach(const void __user *address, unsigned long bytes, bool writes)
{
	struct library_call *call = in_task() ? current->thread.call : NULL;

	while (call) {
		enum library_reach answer = HOST(reach)(call, (const void __force *)address, bytes, writes);

		if (likely(answer != LIBRARY_LATER) || pagefault_disabled())
			return answer == LIBRARY_REACHED;
		set_current_state(TASK_UNINTERRUPTIBLE);
		schedule();
	}
	return false;
}

#ifdef CONFIG_LIBRARY_COUNTED
/*
 * A call that gives way while it could go on is polling, and the clock must move by what its round has cost.
 * What a woken call does is its thread's work, and not that of the interrupt which woke it.
 */
void __wrap_schedule(void)
{
	if (current->thread.call && task_is_running(current) && HOST(resume_when_paid)(current->thread.call))
		set_current_state(TASK_UNINTERRUPTIBLE);
	__real_schedule();
	while (current->thread.call && HOST(reach)(current->thread.call, NULL, 0, false) == LIBRARY_LATER) {
		set_current_state(TASK_UNINTERRUPTIBLE);
		__real_schedule();
	}
}
#endif

unsigned long raw_copy_from_user(void *to, const void __user *from, unsigned long bytes)
{
	if (!reach(from, bytes, false))
		return bytes;
	memcpy(to, (const void __force *)from, bytes);
	return 0;
}
EXPORT_SYMBOL(raw_copy_from_user);

unsigned long raw_copy_to_user(void __user *to, const void *from, unsigned long bytes)
{
	if (!reach(to, bytes, true))
		return bytes;
	memcpy((void __force *)to, from, bytes);
	return 0;
}
EXPORT_SYMBOL(raw_copy_to_user);

static int serve(void *unused);

static void carry_out(struct library_call *call)
{
	first_pending = call->next;
	if (!first_pending)
		pending_end = &first_pending;
	if (--tasks_without_call == 0) {
		tasks_without_call++;
		if (user_mode_thread(serve, NULL, CLONE_FS | CLONE_FILES) < 0)
			panic("too many calls are blocked at once");
	}
	library_note_progress();
	current->thread.call = call;
	call->task = current;
	if (unlikely(call->interrupted))
		set_thread_flag(TIF_SIGPENDING);
	call->result = library_dispatch(call);
	if (task_work_pending(current)) /* close() ends here */
		resume_user_mode_work(task_pt_regs(current));
	if (unlikely(signal_pending(current) || !sigisemptyset(&current->pending.signal))) {
		call->broke_pipe = sigismember(&current->pending.signal, SIGPIPE);
		clear_notify_signal();
		flush_signals(current);
	}
	library_stop_spinning();
	current->thread.call = NULL;
	tasks_without_call++;
	call->done = 1;
	if (call->awaited)
		HOST(finish)(call);
}

static void sleep_until_needed(void)
{
	struct sleeper self = { .task = current };

	list_add(&self.node, &sleepers);
	while (!list_empty(&self.node)) {
		set_current_state(TASK_IDLE);
		schedule();
	}
}

static int serve(void *unused)
{
	unsigned long called_at = jiffies;

	for (;;) {
		if (first_pending) {
			carry_out(first_pending);
			called_at = jiffies;
		} else if (!single_task_running() || jiffies - called_at > 1) {
			sleep_until_needed();
		} else if (need_resched()) {
			schedule();
		} else {
			resting = true;
			library_wait(LIBRARY_NEVER);
			resting = false;
		}
	}
	return 0;
}

/* Process 1 becomes the first of the pool instead of running a program. There are no other programs. */
int __wrap_kernel_execve(const char *path, const char *const *argv, const char *const *envp)
{
	if (!is_global_init(current))
		return -ENOENT;
	sigfillset(&current->blocked); /* signals are the host's to deliver */
	current->timer_slack_ns = 0;
	current->signal->rlim[RLIMIT_NOFILE] = (struct rlimit){ INT_MAX, INT_MAX };
	library.booted = 1;
	return serve(NULL);
}
