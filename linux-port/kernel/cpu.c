// SPDX-License-Identifier: GPL-2.0-only
/* The CPU: stacks, leaving for the host, and interrupts. Those come only where the kernel waits. */
#include <linux/cpu.h>
#include <linux/hardirq.h>
#include <linux/sched/task.h>
#include <linux/sched/task_stack.h>
#include <linux/start_kernel.h>
#include <uapi/linux/sched/types.h>
#include <asm/irq_regs.h>
#include <asm/switch_to.h>
#include <net/net_namespace.h>
#include "library.h"

/* Looks at the clock with no progress before a task is taken to be spinning; and between its later stalls. */
#define SPINS_FIRST 4096
#define SPINS_LATER 16
#define SPINS_ATOMIC (1 << 20) /* in an interrupt or with them off, where much honest work is done at a stretch */
#define STALL_NS 1000
#define LOCKUP_MS 20

struct library_kernel library;
struct task_struct *library_current = &init_task;
EXPORT_SYMBOL(library_current);
unsigned long library_irqs_enabled;
EXPORT_SYMBOL(library_irqs_enabled);

void *library_callee;
void *library_host_sp, *library_stack_end; /* both null outside run() */

static void *kernel_sp;
static struct task_struct *switched_from;
static unsigned long spins; /* since time last passed, or there was progress */
static unsigned long atomic_spins; /* likewise */
static u64 progress_at;
static u64 counted_before_spins, counted_before_atomic_spins; /* instructions */

/* A frame for library_switch() to pop: six registers, `start`, and a null return address. */
static void *first_frame(void *stack, void (*start)(void))
{
	void **top = stack + THREAD_SIZE;

	memset(top - 8, 0, 8 * sizeof(*top));
	top[-2] = start;
	return top - 8;
}

static void run(void)
{
	library_stack_end = end_of_stack(current) + 1;
	library_switch(&library_host_sp, kernel_sp);
	library_host_sp = library_stack_end = NULL;
}

/* On the host's stack. */
void library_stack_overflow(unsigned long ip, unsigned long bp)
{
	library.host->panic("stack overflow: a task's frames need more than its 16 KiB", library_backtrace(ip, 0, bp));
}

struct library_kernel *__init library_entry(void)
{
	kernel_sp = first_frame(init_stack, start_kernel);
	library = (struct library_kernel){
		.version = LIBRARY_VERSION,
		.run = run,
		.submit = library_submit,
		.resume = library_resume,
		.interrupt = library_interrupt,
		.poll = library_poll,
		.receive = library_receive,
		.holds_unsent = library_holds_unsent,
		.is_nearly_full = library_is_nearly_full,
		.backtrace = library_backtrace,
#ifdef CONFIG_LIBRARY_COUNTED
		.instructions = &library_instructions,
#endif
	};
	return &library;
}

static void leave(u64 deadline)
{
	if (task_stack_end_corrupted(current))
		panic("stack overflow: corrupted stack end");
	library_give_back_pages();
	if (IS_ENABLED(CONFIG_IP_SCTP))
		library_deliver_chunks();
	if (HAS_BPF)
		library_mirror_rings();
	library_count_judged();
	if (library.booted) {
		library.retransmissions = this_cpu_read(init_net.mib.tcp_statistics->mibs[TCP_MIB_RETRANSSEGS]);
		library.out_of_order = this_cpu_read(init_net.mib.net_statistics->mibs[LINUX_MIB_TCPOFOQUEUE]);
	}
	library.deadline = deadline;
	library_switch(&kernel_sp, library_host_sp);
	spins = atomic_spins = 0;
}

static void take_interrupts(void)
{
	struct pt_regs *outer;

	if (!library.nic_interrupt && library.now < library_timer_due)
		return;
	outer = set_irq_regs(task_pt_regs(current));
	irq_enter();
	if (library.now >= library_timer_due)
		library_timer_interrupt();
	if (library.nic_interrupt)
		library_nic_interrupt();
	irq_exit();
	set_irq_regs(outer);
}

/* Lets time pass until the host runs us again, which is by `deadline`. Interrupts are taken if they are on. */
void library_wait(u64 deadline)
{
	if (irqs_disabled())
		return leave(deadline);
	local_irq_disable();
	if (!library.nic_interrupt)
		leave(min(deadline, library_timer_due));
	take_interrupts();
	local_irq_enable();
}

void arch_cpu_idle(void)
{
	local_irq_enable();
	library_wait(LIBRARY_NEVER);
	local_irq_disable();
}

/* A task, a call or a packet has begun. */
void library_note_progress(void)
{
	spins = atomic_spins = 0;
	progress_at = library.now;
}

/* The loop that spins has a limit of its own. */
void library_note_bounded_wait(void) { progress_at = library.now; }

static void set_policy(int policy) { sched_setscheduler_nocheck(current, policy, &(struct sched_param){}); }

/* The wait stands for the loop's rounds, of which a real clock would have allowed far fewer. So they are free. */
static void stall(u64 counted_before)
{
	library_uncount_since(counted_before);
	if (library.now - progress_at > LOCKUP_MS * NSEC_PER_MSEC)
		panic("soft lockup: a task has spun for %d ms", LOCKUP_MS);
	library_wait(library.now + STALL_NS);
}

/* Nothing else can run meanwhile, so there is nobody to give way to. */
static void maybe_spinning_atomically(void)
{
	if (atomic_spins == 0)
		counted_before_atomic_spins = library_counted();
	if (likely(++atomic_spins < SPINS_ATOMIC) || !library_host_sp || !library.booted)
		return;
	if (atomic_spins == SPINS_ATOMIC)
		progress_at = library.now;
	if (atomic_spins % SPINS_LATER == 0) {
		unsigned long looks = atomic_spins;

		atomic_spins = 0; /* the interrupts that are taken look at the clock too */
		stall(counted_before_atomic_spins);
		atomic_spins = looks;
		counted_before_atomic_spins = library_counted();
	}
}

/*
 * Computation takes no time, so a loop that waits for the clock must be stopped for time to pass. On a real
 * machine it has a core of its own; here it must give way to every other task, or it keeps whole time slices.
 */
void library_maybe_spinning(void)
{
	bool known = current->policy == SCHED_IDLE;

	if (irqs_disabled() || in_interrupt()) /* which includes having bottom halves off */
		return maybe_spinning_atomically();
	if (is_idle_task(current) || !library_host_sp)
		return;
	if (spins == 0)
		counted_before_spins = library_counted();
	if (likely(++spins < (known ? SPINS_LATER : SPINS_FIRST)) || !library.booted)
		return;
	if (!known) {
		set_policy(SCHED_IDLE);
		progress_at = library.now;
	}
	stall(counted_before_spins);
}

void library_stop_spinning(void)
{
	if (unlikely(current->policy == SCHED_IDLE))
		set_policy(SCHED_NORMAL);
}

static void task_start(void)
{
	schedule_tail(switched_from);
	current->thread.fn(current->thread.arg);
	do_exit(0);
}

int copy_thread(struct task_struct *task, const struct kernel_clone_args *args)
{
	task->thread = (struct thread_struct){
		.sp = first_frame(task->stack, task_start),
		.fn = args->fn,
		.arg = args->fn_arg,
	};
	return args->fn ? 0 : -EINVAL;
}

struct task_struct *__switch_to(struct task_struct *from, struct task_struct *to)
{
	library_note_progress();
	switched_from = from;
	library_current = to;
	library_stack_end = end_of_stack(to) + 1;
	library_switch(&from->thread.sp, to->thread.sp);
	return switched_from;
}
