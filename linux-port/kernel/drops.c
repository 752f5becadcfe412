// SPDX-License-Identifier: GPL-2.0-only
/*
 * Tells the host why a packet that eth0 received is dropped.
 *
 * Linux frees every dropped buffer past a tracepoint. But one buffer may hold many packets by then, so joins are
 * watched too.
 */
#include <linux/module.h>
#include <net/gro.h>
#include <net/inet_frag.h>
#include <net/ip.h>
#include <net/protocol.h>
#include <net/raw.h>
#include <net/rawv6.h>
#include <net/tcp.h>
#include <trace/events/skb.h>
#include "library.h"

WRAPPED(skb_gro_receive);
WRAPPED(inet_frag_queue_insert);
WRAPPED(inet_frag_reasm_finish);
WRAPPED(raw_local_deliver);
/* Only later releases of 6.12 have the second argument. */
void __real_inet_frag_kill(struct inet_frag_queue *queue, int *references);
void __wrap_inet_frag_kill(struct inet_frag_queue *queue, int *references);

static unsigned int refused_copy = ~0U; /* the last packet that a raw or packet socket may have had no room for */
static unsigned long listen_drops;

void library_judge(const struct sk_buff *skb, enum library_fate fate) { HOST(judge)(library_number_of(skb), fate, 0); }

int __wrap_skb_gro_receive(struct sk_buff *head, struct sk_buff *skb)
{
	int error = __real_skb_gro_receive(head, skb);

	if (!error && library_is_received(head) && library_is_received(skb)) {
		HOST(judge)(library_number_of(skb), LIBRARY_JOINED, library_number_of(head));
		library_unfollow(skb);
		library_follow(head);
	}
	return error;
}

int __wrap_inet_frag_queue_insert(struct inet_frag_queue *queue, struct sk_buff *skb, int offset, int end)
{
	struct sk_buff *other = skb_rb_first(&queue->rb_fragments);
	int error = __real_inet_frag_queue_insert(queue, skb, offset, end);

	if (!error && library_is_received(skb)) {
		HOST(judge)
		(library_number_of(skb), LIBRARY_HELD, library_number_of(library_is_received(other) ? other : skb));
		library_unfollow(skb);
	}
	return error;
}

/* This also comes just before fragments are put together. */
void __wrap_inet_frag_kill(struct inet_frag_queue *queue, int *references)
{
	struct sk_buff *first = skb_rb_first(&queue->rb_fragments);

	if (library_is_received(first))
		library_judge(first, LIBRARY_REASSEMBLY);
	__real_inet_frag_kill(queue, references);
}

void __wrap_inet_frag_reasm_finish(struct inet_frag_queue *queue, struct sk_buff *head, void *data, bool coalesce)
{
	if (library_is_received(head)) {
		library_judge(head, LIBRARY_WHOLE);
		library_follow(head);
	}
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
void library_judge_unclaimed(const struct sk_buff *skb)
{
	if (skb_cloned(skb))
		library_judge(skb, LIBRARY_RAW);
	else
		library_judge(skb, refused_copy == library_number_of(skb) ? LIBRARY_SOCKET_FULL : LIBRARY_PORT_CLOSED);
}

/* A socket has `matched` even if none had room. */
static int after_raw_sockets(struct sk_buff *skb, int protocol, bool matched, bool is_known)
{
	if (protocol == IPPROTO_TCP) /* which frees without a reason some that it has used */
		library_unfollow(skb);
	if (library_is_received(skb) && (protocol == IPPROTO_TCP || protocol == IPPROTO_SCTP))
		library_judge(skb, LIBRARY_IN_STREAM);
	if (matched && library_is_received(skb)) {
		refused_copy = library_number_of(skb);
		if (!is_known)
			library_judge_unclaimed(skb);
	}
	return matched;
}

int __wrap_raw_local_deliver(struct sk_buff *skb, int protocol)
{
	return after_raw_sockets(skb, protocol, __real_raw_local_deliver(skb, protocol),
				 rcu_access_pointer(inet_protos[protocol]));
}

#if IS_BUILTIN(CONFIG_IPV6)
WRAPPED(raw6_local_deliver);

bool __wrap_raw6_local_deliver(struct sk_buff *skb, int protocol)
{
	return after_raw_sockets(skb, protocol, __real_raw6_local_deliver(skb, protocol),
				 rcu_access_pointer(inet6_protos[protocol]));
}
#endif

/* Such as Homa, which frees without a reason what it has used. */
static bool is_in_users_module(void *place)
{
	struct module *module;

	guard(preempt)();
	module = __module_text_address((unsigned long)place);
	return module && test_bit(TAINT_OOT_MODULE, &module->taints);
}

/* One that has no route yet, as in XDP, has not come that far. */
static bool is_in_reassembly(const struct sk_buff *skb)
{
	if (!skb_dst(skb))
		return false;
	if (skb->protocol == htons(ETH_P_IPV6))
		return ipv6_hdr(skb)->nexthdr == NEXTHDR_FRAGMENT;
	return skb->protocol == htons(ETH_P_IP) && ip_is_fragment(ip_hdr(skb));
}

/* A listener gets what comes for a connection that is gone, and answers with a reset. */
static bool is_for_no_connection(const struct sk_buff *skb, const struct sock *sk)
{
	return sk && sk->sk_state == TCP_LISTEN && tcp_hdr(skb)->ack;
}

static void judge_dropped(const struct sk_buff *skb, enum skb_drop_reason reason, const struct sock *sk)
{
	switch (reason) {
	case SKB_DROP_REASON_NO_SOCKET:
	case SKB_DROP_REASON_IP_NOPROTO:
		return library_judge_unclaimed(skb);
	case SKB_DROP_REASON_TCP_ABORT_ON_DATA:
	case SKB_DROP_REASON_TCP_CLOSE:
		return library_judge(skb, LIBRARY_PORT_CLOSED);
	case SKB_DROP_REASON_TCP_FLAGS:
		return library_judge(skb, is_for_no_connection(skb, sk) ? LIBRARY_PORT_CLOSED : LIBRARY_DISCARDED);
	case SKB_DROP_REASON_SOCKET_RCVBUFF:
	case SKB_DROP_REASON_SOCKET_BACKLOG:
	case SKB_DROP_REASON_PROTO_MEM:
	case SKB_DROP_REASON_TCP_ZEROWINDOW:
	case SKB_DROP_REASON_TCP_OVERWINDOW:
		return library_judge(skb, LIBRARY_SOCKET_FULL);
	case SKB_DROP_REASON_PKT_TOO_SMALL:
	case SKB_DROP_REASON_IP_INHDR:
	case SKB_DROP_REASON_IP_INADDRERRORS:
	case SKB_DROP_REASON_IPV6_BAD_EXTHDR:
	case SKB_DROP_REASON_IP_CSUM:
	case SKB_DROP_REASON_TCP_CSUM:
	case SKB_DROP_REASON_UDP_CSUM:
	case SKB_DROP_REASON_ICMP_CSUM:
		return library_judge(skb, LIBRARY_BAD_PACKET);
	case SKB_DROP_REASON_DUP_FRAG:
	case SKB_DROP_REASON_FRAG_REASM_TIMEOUT:
	case SKB_DROP_REASON_FRAG_TOO_FAR:
		return library_judge(skb, LIBRARY_REASSEMBLY);
	case SKB_DROP_REASON_NOT_SPECIFIED:
		return library_judge(skb, is_in_reassembly(skb) ? LIBRARY_REASSEMBLY : LIBRARY_DISCARDED);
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
		return library_judge(skb, LIBRARY_DISCARDED);
	}
}

static void on_drop(void *unused, struct sk_buff *skb, void *place, enum skb_drop_reason reason, struct sock *sk)
{
	bool was_full = listener_was_full(), was_on_its_way = library_unfollow(skb) == LIBRARY_ON_ITS_WAY;

	if (!library_is_received(skb) || (IS_ENABLED(CONFIG_NET_XGRESS) && library_leaves_original(skb)))
		return;
	if (IS_ENABLED(CONFIG_IP_SCTP))
		library_forget_if_chunk(skb);
	if (sk && sk_fullsock(sk) && (sk->sk_type == SOCK_RAW || sk->sk_family == AF_PACKET))
		refused_copy = library_number_of(skb);
	else if (was_full)
		library_judge(skb, LIBRARY_SOCKET_FULL);
	else if (reason != SKB_DROP_REASON_NOT_SPECIFIED || (was_on_its_way && !is_in_users_module(place)))
		judge_dropped(skb, reason, sk);
}

static void on_consume(void *unused, struct sk_buff *skb, void *place)
{
	enum library_stage stage = library_unfollow(skb);
	bool was_full = listener_was_full();

	if (IS_ENABLED(CONFIG_NET_XGRESS) && (was_full || stage == LIBRARY_ON_ITS_WAY) && library_leaves_original(skb))
		return;
	if (was_full && library_is_received(skb))
		library_judge(skb, LIBRARY_SOCKET_FULL);
	else if (IS_ENABLED(CONFIG_IP_SCTP) && stage == LIBRARY_IN_SCTP)
		library_judge_sctp(skb);
}

static int __init watch_drops(void)
{
	if (register_trace_kfree_skb(on_drop, NULL) || register_trace_consume_skb(on_consume, NULL))
		panic("cannot watch for dropped packets");
	return 0;
}
device_initcall_sync(watch_drops);
