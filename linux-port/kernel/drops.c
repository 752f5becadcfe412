// SPDX-License-Identifier: GPL-2.0-only
/*
 * Tells the host what becomes of each packet that eth0 receives, and counts those that are dropped on their way out.
 *
 * A received buffer carries its number in a field that only sent ones use, and that clones share. Linux frees every
 * dropped buffer past a tracepoint. But one buffer may hold many packets by then, so joins are watched too.
 */
#include <linux/errqueue.h>
#include <linux/sctp.h>
#include <net/gro.h>
#include <net/inet_frag.h>
#include <net/ip.h>
#include <net/protocol.h>
#include <net/raw.h>
#include <trace/events/skb.h>
#include "library.h"

WRAPPED(skb_gro_receive);
WRAPPED(inet_frag_queue_insert);
WRAPPED(inet_frag_reasm_finish);
WRAPPED(raw_local_deliver);
/* Only later releases of 6.12 have the second argument. */
void __real_inet_frag_kill(struct inet_frag_queue *queue, int *references);
void __wrap_inet_frag_kill(struct inet_frag_queue *queue, int *references);

static unsigned int marked;
static unsigned int refused_copy = ~0U; /* the last packet that a raw or packet socket may have had no room for */
static unsigned long listen_drops;

void library_mark_received(struct sk_buff *skb)
{
	skb->skb_iif = library_nic->ifindex;
	skb_shinfo(skb)->tskey = marked++;
}

/* Only a driver reads this flag. A qdisc may have overwritten skb->dev. */
void library_mark_outgoing(struct sk_buff *skb) { skb->no_fcs = 1; }

unsigned int library_number_of(const struct sk_buff *skb) { return skb_shinfo(skb)->tskey; }

static bool is_received(const struct sk_buff *skb) { return skb && skb->skb_iif == library_nic->ifindex; }

/* Not the copy for a packet socket, nor the one that carries a timestamp back. */
static bool is_outgoing(const struct sk_buff *skb)
{
	const struct sock_extended_err *error = &SKB_EXT_ERR(skb)->ee;

	return skb->no_fcs && skb->pkt_type != PACKET_OUTGOING &&
	       !(error->ee_errno == ENOMSG && error->ee_origin == SO_EE_ORIGIN_TIMESTAMPING);
}

static void judge(const struct sk_buff *skb, enum library_fate fate) { HOST(judge)(library_number_of(skb), fate, 0); }

int __wrap_skb_gro_receive(struct sk_buff *head, struct sk_buff *skb)
{
	int error = __real_skb_gro_receive(head, skb);

	if (!error && is_received(head) && is_received(skb))
		HOST(judge)(library_number_of(skb), LIBRARY_JOINED, library_number_of(head));
	return error;
}

int __wrap_inet_frag_queue_insert(struct inet_frag_queue *queue, struct sk_buff *skb, int offset, int end)
{
	struct sk_buff *other = skb_rb_first(&queue->rb_fragments);
	int error = __real_inet_frag_queue_insert(queue, skb, offset, end);

	if (!error && is_received(skb))
		HOST(judge)(library_number_of(skb), LIBRARY_HELD, library_number_of(is_received(other) ? other : skb));
	return error;
}

/* This also comes just before fragments are put together. */
void __wrap_inet_frag_kill(struct inet_frag_queue *queue, int *references)
{
	struct sk_buff *first = skb_rb_first(&queue->rb_fragments);

	if (is_received(first))
		judge(first, LIBRARY_REASSEMBLY);
	__real_inet_frag_kill(queue, references);
}

void __wrap_inet_frag_reasm_finish(struct inet_frag_queue *queue, struct sk_buff *head, void *data, bool coalesce)
{
	if (is_received(head))
		judge(head, LIBRARY_WHOLE);
	__real_inet_frag_reasm_finish(queue, head, data, coalesce);
}

/* A listener with no room counts a segment, and then frees it as if it had used it. */
static bool listener_was_full(void)
{
	unsigned long before = listen_drops;

	listen_drops = raw_cpu_read(init_net.mib.net_statistics->mibs[LINUX_MIB_LISTENDROPS]);
	return listen_drops != before;
}

/* As on the model's hosts, a packet that a raw or packet socket has a copy of was taken. */
static void judge_unclaimed(const struct sk_buff *skb)
{
	if (!skb_cloned(skb))
		judge(skb, refused_copy == library_number_of(skb) ? LIBRARY_SOCKET_FULL : LIBRARY_PORT_CLOSED);
}

/* This says that a socket matched, even if none had room. */
int __wrap_raw_local_deliver(struct sk_buff *skb, int protocol)
{
	int matched = __real_raw_local_deliver(skb, protocol);

	if (matched && is_received(skb)) {
		refused_copy = library_number_of(skb);
		if (!rcu_access_pointer(inet_protos[protocol]))
			judge_unclaimed(skb);
	}
	return matched;
}

/* SCTP hands each chunk to its socket as a clone that begins after the headers, and frees that once it is read. */
static bool is_sctp_chunk(const struct sk_buff *skb)
{
	return skb->cloned && skb->protocol == htons(ETH_P_IP) && ip_hdr(skb)->protocol == IPPROTO_SCTP &&
	       skb->data > skb_network_header(skb) + ip_hdrlen(skb) + sizeof(struct sctphdr);
}

static void judge_dropped(const struct sk_buff *skb, enum skb_drop_reason reason)
{
	switch (reason) {
	case SKB_DROP_REASON_NO_SOCKET:
	case SKB_DROP_REASON_IP_NOPROTO:
		return judge_unclaimed(skb);
	case SKB_DROP_REASON_SOCKET_RCVBUFF:
	case SKB_DROP_REASON_SOCKET_BACKLOG:
	case SKB_DROP_REASON_PROTO_MEM:
	case SKB_DROP_REASON_TCP_ZEROWINDOW:
	case SKB_DROP_REASON_TCP_OVERWINDOW:
		return judge(skb, LIBRARY_SOCKET_FULL);
	case SKB_DROP_REASON_PKT_TOO_SMALL:
	case SKB_DROP_REASON_IP_INHDR:
	case SKB_DROP_REASON_IP_INADDRERRORS:
	case SKB_DROP_REASON_IP_CSUM:
	case SKB_DROP_REASON_TCP_CSUM:
	case SKB_DROP_REASON_UDP_CSUM:
	case SKB_DROP_REASON_ICMP_CSUM:
		return judge(skb, LIBRARY_BAD_PACKET);
	case SKB_DROP_REASON_DUP_FRAG:
	case SKB_DROP_REASON_FRAG_REASM_TIMEOUT:
	case SKB_DROP_REASON_FRAG_TOO_FAR:
		return judge(skb, LIBRARY_REASSEMBLY);
	case SKB_DROP_REASON_NOT_SPECIFIED:
		if (!is_sctp_chunk(skb))
			judge(skb, LIBRARY_FREED);
		return;
	/* A socket had taken it, or a connection has answered it and has all that it brought. */
	case SKB_DROP_REASON_QUEUE_PURGE:
	case SKB_DROP_REASON_TCP_OFO_QUEUE_PRUNE:
	case SKB_DROP_REASON_TCP_OFO_DROP:
	case SKB_DROP_REASON_TCP_OFOMERGE:
	case SKB_DROP_REASON_TCP_OLD_DATA:
	case SKB_DROP_REASON_TCP_OLD_SEQUENCE:
	case SKB_DROP_REASON_TCP_RESET:
		return;
	default:
		return judge(skb, LIBRARY_DISCARDED);
	}
}

static void on_drop(void *unused, struct sk_buff *skb, void *place, enum skb_drop_reason reason, struct sock *sk)
{
	bool was_full = listener_was_full();

	if (is_outgoing(skb))
		library.dropped_unsent += max_t(u16, skb_shinfo(skb)->gso_segs, 1);
	else if (!is_received(skb))
		return;
	else if (sk && sk_fullsock(sk) && (sk->sk_type == SOCK_RAW || sk->sk_family == AF_PACKET))
		refused_copy = library_number_of(skb);
	else if (was_full)
		judge(skb, LIBRARY_SOCKET_FULL);
	else
		judge_dropped(skb, reason);
}

static void on_consume(void *unused, struct sk_buff *skb, void *place)
{
	if (listener_was_full() && is_received(skb))
		judge(skb, LIBRARY_SOCKET_FULL);
}

static int __init watch_drops(void)
{
	if (register_trace_kfree_skb(on_drop, NULL) || register_trace_consume_skb(on_consume, NULL))
		panic("cannot watch for dropped packets");
	return 0;
}
device_initcall_sync(watch_drops);
