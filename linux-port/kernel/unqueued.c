// SPDX-License-Identifier: GPL-2.0-only
/* Counts the packets that are dropped on their way out: by a qdisc, by eth0, or for an earlier fragment's sake. */
#include <linux/errqueue.h>
#include <linux/kallsyms.h>
#include <net/ip.h>
#include <trace/events/net.h>
#include <trace/events/skb.h>
#include "library.h"

WRAPPED(__dev_queue_xmit);

static unsigned long fragmenter_bytes; /* of the code of ip_do_fragment() */
static struct iphdr refused; /* the last fragment that a device did not take; zeros if that was not on its way out */

/* Only a driver reads this flag. A qdisc may have overwritten skb->dev. */
void library_mark_outgoing(struct sk_buff *skb)
{
	library_unfollow(skb);
	skb->secmark = 0;
	skb->no_fcs = 1;
}

void library_unmark_outgoing(struct sk_buff *skb) { skb->no_fcs = 0; }

/* Not the copy for a packet socket, nor the one that carries a timestamp back. */
static bool is_outgoing(const struct sk_buff *skb)
{
	const struct sock_extended_err *error = &SKB_EXT_ERR(skb)->ee;

	return skb->no_fcs && skb->pkt_type != PACKET_OUTGOING &&
	       !(error->ee_errno == ENOMSG && error->ee_origin == SO_EE_ORIGIN_TIMESTAMPING);
}

int __wrap___dev_queue_xmit(struct sk_buff *skb, struct net_device *subordinate)
{
	struct iphdr header = {};
	int result;

	if (skb->protocol == htons(ETH_P_IP) && !(skb->dev->flags & IFF_LOOPBACK) && !library_is_received(skb)) {
		library_mark_outgoing(skb);
		skb_copy_bits(skb, skb_network_offset(skb), &header, sizeof(header));
	}
	result = __real___dev_queue_xmit(skb, subordinate);
	if (result)
		refused = header;
	return result;
}

/* Another device may hand it back to this host. A tunnel queues it again. */
static void on_transmit(void *unused, const struct sk_buff *skb, const struct net_device *device)
{
	if (!library_is_nic(device))
		library_unmark_outgoing((struct sk_buff *)skb);
}

/* After a refusal Linux frees each of the later fragments, or else the datagram that it was cutting them from. */
static unsigned int later_fragments_in(const struct sk_buff *skb)
{
	unsigned int header_bytes = refused.ihl * 4, each = ntohs(refused.tot_len) - header_bytes, offset;

	if (!(refused.frag_off & htons(IP_MF)) || !each)
		return 0;
	if (skb->len <= header_bytes + each)
		return 1;
	offset = ((ntohs(refused.frag_off) - ntohs(ip_hdr(skb)->frag_off)) & IP_OFFSET) * 8;
	return ip_hdr(skb)->id == refused.id ? (skb->len - header_bytes - offset - 1) / each : 0;
}

static void on_drop(void *unused, struct sk_buff *skb, void *place, enum skb_drop_reason reason, struct sock *sk)
{
	if (is_outgoing(skb))
		library.dropped_unsent += max_t(u16, skb_shinfo(skb)->gso_segs, 1);
	else if ((unsigned long)place - (unsigned long)ip_do_fragment < fragmenter_bytes)
		library.dropped_unsent += later_fragments_in(skb);
}

static int __init watch_departures(void)
{
	if (!kallsyms_lookup_size_offset((unsigned long)ip_do_fragment, &fragmenter_bytes, NULL) ||
	    register_trace_kfree_skb(on_drop, NULL) || register_trace_net_dev_start_xmit(on_transmit, NULL))
		panic("cannot watch for dropped packets");
	return 0;
}
device_initcall_sync(watch_departures);
