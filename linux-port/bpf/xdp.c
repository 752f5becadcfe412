// SPDX-License-Identifier: GPL-2.0-only
/* XDP in the NICs' driver: before receive offload. The driver keeps what it sends apart from the stack's bytes. */
#include <linux/bpf.h>
#include <linux/filter.h>
#include <linux/netdevice.h>
#include <net/xdp.h>
#include <trace/events/net.h>
#include "../kernel/library.h"

WRAPPED(__dev_direct_xmit);

static struct bpf_prog *programs[LIBRARY_NICS_MAX];
static const struct sk_buff *announced; /* to the driver, by the stack or a socket */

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

/* Linux sends XDP's frames from where no wrapper reaches. So they are those that came by neither of these two. */
static void on_transmit(void *unused, const struct sk_buff *skb, const struct net_device *device)
{
	if (library_is_nic(device))
		announced = skb;
}

/* For AF_XDP, and packet sockets that pass no qdisc. */
int __wrap___dev_direct_xmit(struct sk_buff *skb, u16 queue)
{
	int result;

	if (library_is_nic(skb->dev))
		library_mark_outgoing(skb);
	announced = skb;
	result = __real___dev_direct_xmit(skb, queue);
	announced = NULL;
	return result;
}

/* Once for each buffer that the driver is given. */
bool library_xdp_sends(const struct sk_buff *skb)
{
	bool is_announced = skb == announced;

	announced = NULL;
	return !is_announced;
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
		generic_xdp_tx(skb, program);
	else if (action != XDP_REDIRECT || xdp_do_generic_redirect(skb->dev, skb, &frame, program))
		kfree_skb_reason(skb, SKB_DROP_REASON_XDP);
	if (action > XDP_REDIRECT)
		bpf_warn_invalid_xdp_action(frame.rxq->dev, program, action);
	return false;
}

static int __init watch_senders(void)
{
	if (register_trace_net_dev_start_xmit(on_transmit, NULL))
		panic("cannot watch for sent packets");
	return 0;
}
device_initcall_sync(watch_senders);
