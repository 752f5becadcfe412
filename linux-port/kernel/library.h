/* SPDX-License-Identifier: GPL-2.0-only */
/* What the files of the port share. */
#include <linux/sched.h>
#include <linux/sizes.h>
#include "../interface.h"

struct net_device;
struct sctp_chunk;
struct sk_buff;
struct sock;

#include "../bpf/bpf.h"

extern struct library_kernel library;

/* For calling one of the host's functions, as in HOST(print)(text, bytes). */
#define HOST(name) (library_callee = library.host->name, (typeof(library.host->name))(void *)library_call_host)
extern void *library_callee;
extern char library_call_host[];

/* For a function of Linux's that the linker puts one of ours in front of. */
#define WRAPPED(name) typeof(name) __real_##name, __wrap_##name

/* A counted kernel's instructions so far, and the way to make those since then free. */
static inline u64 library_counted(void)
{
	barrier();
	return IS_ENABLED(CONFIG_LIBRARY_COUNTED) ? library_instructions : 0;
}

static inline void library_uncount_since(u64 counted)
{
	if (IS_ENABLED(CONFIG_LIBRARY_COUNTED))
		library_instructions = min(library_counted(), counted);
}

/* A counted kernel is charged for its copies, so it makes them all. */
#define HAS_NOTED_PAGES (!IS_ENABLED(CONFIG_LIBRARY_COUNTED))

static inline bool library_is_noted(const void *address)
{
	return HAS_NOTED_PAGES && (unsigned long)address - PAGE_OFFSET - LIBRARY_NOTED < LIBRARY_NOTED - SZ_16M;
}

/* cpu.c */
struct library_kernel *library_entry(void);
void library_switch(void **save_sp, void *sp);
void library_wait(u64 deadline);
void library_note_progress(void);
void library_note_bounded_wait(void);
void library_maybe_spinning(void);
void library_stop_spinning(void);
void library_stack_overflow(unsigned long ip, unsigned long bp);

/* tasks.c */
WRAPPED(schedule);
void library_submit(struct library_call *call);
void library_resume(struct library_call *call);
void library_interrupt(struct library_call *call);
int __wrap_kernel_execve(const char *path, const char *const *argv, const char *const *envp);

/* calls.c */
long library_dispatch(const struct library_call *call);
unsigned int library_poll(void *file);

/* time.c */
extern u64 library_timer_due;
void library_timer_interrupt(void);

/* nic.c */
bool library_is_nic(const struct net_device *device);
unsigned char *library_receive(unsigned int nic, unsigned int bytes, int sound);
void library_nic_interrupt(void);
void library_count_judged(void);
bool library_has_default_qdisc(void);

/* arrivals.c */
enum library_stage { LIBRARY_UNFOLLOWED, LIBRARY_ON_ITS_WAY, LIBRARY_IN_TCP, LIBRARY_IN_SCTP, LIBRARY_USED_BY_SCTP };
void library_mark_received(struct sk_buff *skb);
bool library_is_received(const struct sk_buff *skb);
unsigned int library_number_of(const struct sk_buff *skb);
void library_follow(struct sk_buff *skb);
enum library_stage library_unfollow(const struct sk_buff *skb);
bool library_leaves_original(const struct sk_buff *skb);
void library_tell_of_kept(unsigned int judged);

/* closed_drops.c */
void library_judge_mptcp(struct sock *sk, const struct sk_buff *skb);

/* sctp_drops.c */
bool library_tell_of_chunk(const struct sk_buff *skb);
void library_judge_sctp(const struct sk_buff *skb);

/* sctp_data.c */
bool library_is_sctp(const struct sock *sk);
void library_take_chunk(const struct sctp_chunk *chunk);
void library_forget_if_chunk(struct sk_buff *skb);
void library_deliver_chunks(void);

/* drops.c */
void library_judge(const struct sk_buff *skb, enum library_fate fate);
void library_judge_unclaimed(const struct sk_buff *skb);

/* unqueued.c */
void library_mark_outgoing(struct sk_buff *skb);
void library_unmark_outgoing(struct sk_buff *skb);

/* unsent.c */
void library_note_closing(struct sock *sk);
int library_holds_unsent(void);

/* memory.c */
void library_init_memory(void);
void library_promise_memory(void);
void library_give_back_pages(void);
void library_mark_noted(const struct page *page);
int library_is_nearly_full(void);
void *library_take_blocks(unsigned long count);
void library_return_blocks(const void *first);
unsigned long library_blocks_at(const void *address);

/* payloads.c */
struct page *library_alloc_for_module(gfp_t flags, unsigned int order, int node, nodemask_t *nodes);

/* console.c */
const char *library_backtrace(unsigned long ip, unsigned long sp, unsigned long bp);
void library_init_console(void);

/* module.c */
int __wrap___request_module(bool wait, const char *format, ...);
