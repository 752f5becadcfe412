// SPDX-License-Identifier: GPL-2.0-only
/* XDP in the NICs' driver: before receive offload, and with a ring of its own for what it sends. */
#include <linux/bpf.h>
#include <linux/filter.h>
#include <linux/netdevice.h>
#include <net/xdp.h>
#include "../kernel/library.h"

#define RING_FRAMES 1024 /* of the largest size */

WRAPPED(generic_xdp_tx);

static struct bpf_prog *programs[LIBRARY_NICS_MAX];

int library_xdp_command(struct net_device *device, struct netdev_bpf *command)
{
	struct bpf_prog *old = programs[device->dev_port];

	if (command->command != XDP_SETUP_PROG)
		return -EOPNOTSUPP;
	programs[device->dev_port] = command->prog;
	if (old)
		bpf_prog_put(old);
	return 0;
}

/* In either mode. */
bool library_xdp_is_attached(const struct net_device *device)
{
	return programs[device->dev_port] || rcu_access_pointer(device->xdp_prog);
}

/* Byte queue limits, which are for a qdisc, do not hold it back. */
void __wrap_generic_xdp_tx(struct sk_buff *skb, struct bpf_prog *program)
{
	struct net_device *device = skb->dev;
	struct netdev_queue *queue;

	if (!library_is_nic(device))
		return __real_generic_xdp_tx(skb, program);
	skb->ip_summed = CHECKSUM_NONE;
	queue = netdev_core_pick_tx(device, skb, NULL);
	if (queue->dql.num_queued - queue->dql.num_completed < RING_FRAMES * device->mtu) {
		netdev_start_xmit(skb, device, queue, false);
		return;
	}
	device->stats.tx_dropped++;
	kfree_skb_reason(skb, SKB_DROP_REASON_FULL_RING);
}

/* For a packet that came before the program did. Linux's generic XDP would make a copy, which nobody follows. */
static bool make_headroom(struct sk_buff *skb)
{
	return skb_headroom(skb) >= XDP_PACKET_HEADROOM + ETH_HLEN ||
	       !pskb_expand_head(skb, XDP_PACKET_HEADROOM, 0, GFP_ATOMIC);
}

/* Or else the buffer is gone. */
bool library_xdp_passes(struct sk_buff *skb)
{
	struct bpf_prog *program = programs[skb->dev->dev_port];
	struct xdp_buff frame;
	u32 action;

	if (!library_xdp_is_attached(skb->dev))
		return true;
	if (!make_headroom(skb))
		panic("out of memory");
	if (!program)
		return true;
	library_follow(skb);
	skb_reset_network_header(skb);
	guard(rcu)();
	action = bpf_prog_run_generic_xdp(skb, &frame, program);
	if (action == XDP_PASS)
		return true;
	if (action == XDP_TX)
		__wrap_generic_xdp_tx(skb, program);
	else if (action != XDP_REDIRECT || xdp_do_generic_redirect(skb->dev, skb, &frame, program))
		kfree_skb_reason(skb, SKB_DROP_REASON_XDP);
	if (action > XDP_REDIRECT)
		bpf_warn_invalid_xdp_action(frame.rxq->dev, program, action);
	return false;
}
