// SPDX-License-Identifier: GPL-2.0-only
/* Whether data that programs have handed over is still to be sent. A kernel's timers never stop, so they cannot tell.
 */
#include <net/sch_generic.h>
#include <net/sock.h>
#include "library.h"

/* A socket that was closed with data to deliver. */
struct orphan {
	struct list_head node;
	struct sock *sk;
};

static LIST_HEAD(orphans);

static bool is_delivering(const struct orphan *orphan)
{
	return orphan->sk->sk_wmem_queued > 0 && refcount_read(&orphan->sk->sk_refcnt) > 1;
}

/* Two for each close, so that they cannot pile up. */
static void forget_some(void)
{
	for (int i = 0; i < 2 && !list_empty(&orphans); i++) {
		struct orphan *orphan = list_first_entry(&orphans, struct orphan, node);

		if (is_delivering(orphan)) {
			list_move_tail(&orphan->node, &orphans);
		} else {
			list_del(&orphan->node);
			sock_put(orphan->sk);
			kfree(orphan);
		}
	}
}

void library_note_closing(struct sock *sk)
{
	struct orphan *orphan;

	forget_some();
	if (sk->sk_wmem_queued <= 0)
		return;
	orphan = kmalloc(sizeof(*orphan), GFP_KERNEL | __GFP_NOFAIL);
	sock_hold(orphan->sk = sk);
	list_add_tail(&orphan->node, &orphans);
}

/* On the host's stack. */
int library_holds_unsent(void)
{
	struct net_device *device;
	struct orphan *orphan;

	for_each_netdev(&init_net, device)
	{
		for (int queue = 0; queue < device->num_tx_queues; queue++)
			if (qdisc_qlen_sum(rcu_dereference_raw(netdev_get_tx_queue(device, queue)->qdisc)))
				return 1;
	}
	list_for_each_entry(orphan, &orphans, node)
	{
		if (is_delivering(orphan)) {
			list_move(&orphan->node, &orphans); /* the next search is short */
			return 1;
		}
	}
	return 0;
}
