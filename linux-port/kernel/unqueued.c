// SPDX-License-Identifier: GPL-2.0-only
/* Counts the packets that are dropped on their way out: by a qdisc, by eth0, or for an earlier fragment's sake. */
#include <linux/errqueue.h>
#include <linux/kallsyms.h>
#include <net/ip.h>
#include <net/ip6_route.h>
#include <trace/events/net.h>
#include <trace/events/skb.h>
#include "library.h"

WRAPPED(__dev_queue_xmit);

/* Of the code of ip_do_fragment() and ip6_fragment(). */
static unsigned long fragmenter_bytes, fragmenter6_bytes;

/* The last packet that a device did not take. It has no `bytes` unless it is a fragment on its way out, and not the
 * last. */
static struct fragment {
	unsigned int header_bytes, offset, bytes;
	__be16 id; /* of IPv4 */
} refused;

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

static struct fragment fragment_in(const struct sk_buff *skb)
{
	union {
		struct iphdr ip;
		struct {
			struct ipv6hdr ip6;
			struct frag_hdr part;
		};
	} head = {};
	bool is_ipv6 = skb->protocol == htons(ETH_P_IPV6);

	skb_copy_bits(skb, skb_network_offset(skb), &head, is_ipv6 ? sizeof(head) : sizeof(head.ip));
	if (is_ipv6 && head.ip6.nexthdr == NEXTHDR_FRAGMENT && head.part.frag_off & htons(IP6_MF))
		return (struct fragment){ sizeof(head), ntohs(head.part.frag_off) & IP6_OFFSET,
					  ntohs(head.ip6.payload_len) - sizeof(head.part) };
	if (!is_ipv6 && head.ip.frag_off & htons(IP_MF))
		return (struct fragment){ head.ip.ihl * 4, (ntohs(head.ip.frag_off) & IP_OFFSET) * 8,
					  ntohs(head.ip.tot_len) - head.ip.ihl * 4, head.ip.id };
	return (struct fragment){};
}

int __wrap___dev_queue_xmit(struct sk_buff *skb, struct net_device *subordinate)
{
	bool is_ip = skb->protocol == htons(ETH_P_IP) || skb->protocol == htons(ETH_P_IPV6);
	struct fragment fragment = {};
	int result;

	/* An arrival that is bound for another device, such as a shaper's, may still be for this host. */
	if (library_is_nic(skb->dev) || (is_ip && !(skb->dev->flags & IFF_LOOPBACK) && !library_is_received(skb))) {
		library_mark_outgoing(skb);
		if (is_ip)
			fragment = fragment_in(skb);
	}
	result = __real___dev_queue_xmit(skb, subordinate);
	if (result)
		refused = fragment;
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
	unsigned int offset;

	if (!refused.bytes)
		return 0;
	if (skb->len <= refused.header_bytes + refused.bytes)
		return 1;
	if (skb->protocol == htons(ETH_P_IPV6))
		return (skb->len - sizeof(struct ipv6hdr) - refused.offset - 1) / refused.bytes;
	offset = refused.offset - (ntohs(ip_hdr(skb)->frag_off) & IP_OFFSET) * 8;
	return ip_hdr(skb)->id == refused.id ? (skb->len - refused.header_bytes - offset - 1) / refused.bytes : 0;
}

static bool is_in_fragmenter(unsigned long place)
{
	return place - (unsigned long)ip_do_fragment < fragmenter_bytes ||
	       (IS_BUILTIN(CONFIG_IPV6) && place - (unsigned long)ip6_fragment < fragmenter6_bytes);
}

static void on_drop(void *unused, struct sk_buff *skb, void *place, enum skb_drop_reason reason, struct sock *sk)
{
	if (is_outgoing(skb))
		library.dropped_unsent += max_t(u16, skb_shinfo(skb)->gso_segs, 1);
	else if (is_in_fragmenter((unsigned long)place))
		library.dropped_unsent += later_fragments_in(skb);
}

static int __init watch_departures(void)
{
	if (!kallsyms_lookup_size_offset((unsigned long)ip_do_fragment, &fragmenter_bytes, NULL) ||
	    (IS_BUILTIN(CONFIG_IPV6) &&
	     !kallsyms_lookup_size_offset((unsigned long)ip6_fragment, &fragmenter6_bytes, NULL)) ||
	    register_trace_kfree_skb(on_drop, NULL) || register_trace_net_dev_start_xmit(on_transmit, NULL))
		panic("cannot watch for dropped packets");
	return 0;
}
device_initcall_sync(watch_departures);
