// SPDX-License-Identifier: GPL-2.0-only
/*
 * Numbers each packet that eth0 receives, and follows its buffer until a socket has it or it is freed. One that is
 * still on its way when the kernel rests is kept, by a qdisc, a module or a locked socket's backlog, and the host waits
 * for its fate.
 *
 * The number is in the security mark, which nothing here uses, and which every copy and tunnel preserves.
 */
#include <linux/filter.h>
#include <linux/hashtable.h>
#include <net/gso.h>
#include <net/sch_generic.h>
#include <net/sock.h>
#include "library.h"

#define RECEIVED (1U << 31)

WRAPPED(sk_filter_trim_cap);
WRAPPED(__kfree_skb);
WRAPPED(kfree_skb_partial);
WRAPPED(skb_attempt_defer_free);
WRAPPED(__skb_gso_segment);
WRAPPED(skb_try_coalesce);
WRAPPED(skb_clone);

struct followed {
	struct hlist_node by_mark;
	struct list_head changed;
	struct sk_buff *skb;
	u32 mark;
	enum library_stage stage;
	bool met_lock; /* its socket was locked, so it went to the backlog */
	bool is_kept; /* as far as the host knows */
	bool is_mirrored; /* tc has copied it, and the buffer has not been dropped or stolen since */
};

static unsigned int marked;
static DEFINE_HASHTABLE(followed, 10);
static LIST_HEAD(changed);

void library_mark_received(struct sk_buff *skb) { skb->secmark = RECEIVED | marked++; }

bool library_is_received(const struct sk_buff *skb) { return skb && skb->secmark & RECEIVED; }

static unsigned int number_in(u32 mark) { return marked - ((marked - mark) & ~RECEIVED); }

unsigned int library_number_of(const struct sk_buff *skb) { return number_in(skb->secmark); }

static struct followed *find(const struct sk_buff *skb)
{
	struct followed *each;

	if (!library_is_received(skb))
		return NULL;
	hash_for_each_possible(followed, each, by_mark, skb->secmark) if (each->mark == skb->secmark) return each;
	return NULL;
}

static struct followed *follow(struct sk_buff *skb)
{
	struct followed *packet = find(skb);

	if (!packet) {
		packet = kzalloc(sizeof(*packet), GFP_ATOMIC);
		if (!packet)
			panic("out of memory");
		packet->mark = skb->secmark;
		hash_add(followed, &packet->by_mark, packet->mark);
		INIT_LIST_HEAD(&packet->changed);
	}
	packet->skb = skb;
	packet->stage = LIBRARY_ON_ITS_WAY;
	list_move_tail(&packet->changed, &changed);
	return packet;
}

void library_follow(struct sk_buff *skb) { follow(skb); }

static enum library_stage stage_of(const struct sk_buff *skb)
{
	struct followed *packet = find(skb);

	return packet && packet->skb == skb ? packet->stage : LIBRARY_UNFOLLOWED;
}

static enum library_stage advance(const struct sk_buff *skb, enum library_stage stage)
{
	struct followed *packet = find(skb);

	if (!packet || packet->skb != skb || packet->stage == LIBRARY_UNFOLLOWED)
		return LIBRARY_UNFOLLOWED;
	list_move_tail(&packet->changed, &changed);
	swap(packet->stage, stage);
	return stage;
}

/* Gives the stage that it was at. A copy has none. */
enum library_stage library_unfollow(const struct sk_buff *skb) { return advance(skb, LIBRARY_UNFOLLOWED); }

/* Linux's protocols run a socket's filter just before they queue a buffer, or drop it with a reason. */
int __wrap_sk_filter_trim_cap(struct sock *sk, struct sk_buff *skb, unsigned int cap)
{
	int error = __real_sk_filter_trim_cap(sk, skb, cap);
	bool is_sctp = IS_ENABLED(CONFIG_IP_SCTP) && library_is_sctp(sk);
	bool is_tcp = sk_fullsock(sk) && sk_is_tcp(sk) && sk->sk_state != TCP_LISTEN;

	if (error || !library_is_received(skb))
		return error;
	if (is_sctp || (is_tcp && skb->protocol != htons(ETH_P_IP))) /* a tunnel may have brought it past IPv4 */
		library_judge(skb, LIBRARY_IN_STREAM);
	if (is_tcp)
		library_judge_mptcp(sk, skb);
	if (is_sctp || (is_tcp && sock_owned_by_user(sk))) {
		struct followed *packet = follow(skb);

		packet->stage = is_sctp ? LIBRARY_IN_SCTP : LIBRARY_IN_TCP;
		packet->met_lock = sock_owned_by_user(sk);
	} else {
		library_unfollow(skb);
	}
	return 0;
}

static bool has_owner(const struct sk_buff *skb) { return skb->sk && skb->destructor; }

/* TCP joins the segments in a backlog, and may then drop them as one. */
bool __wrap_skb_try_coalesce(struct sk_buff *to, struct sk_buff *from, bool *stolen, int *delta)
{
	bool is_joined = __real_skb_try_coalesce(to, from, stolen, delta);

	if (is_joined && !has_owner(to) && stage_of(to) == LIBRARY_IN_TCP && stage_of(from) == LIBRARY_IN_TCP)
		HOST(judge)(library_number_of(from), LIBRARY_JOINED, library_number_of(to));
	return is_joined;
}

/* For a buffer that ends unused: whether it is tc's copy of one that goes on, or that a socket has. */
bool library_leaves_original(const struct sk_buff *skb)
{
	struct followed *packet = find(skb);

	if (packet && packet->skb == skb)
		packet->is_mirrored = false;
	return packet && packet->is_mirrored;
}

/* SCTP makes a copy for each chunk of data that it takes. */
struct sk_buff *__wrap_skb_clone(struct sk_buff *skb, gfp_t flags)
{
	struct sk_buff *copy = __real_skb_clone(skb, flags);
	enum library_stage stage = stage_of(skb);

	if (IS_ENABLED(CONFIG_IP_SCTP) && copy && (stage == LIBRARY_IN_SCTP || stage == LIBRARY_USED_BY_SCTP) &&
	    library_tell_of_chunk(skb))
		advance(skb, LIBRARY_USED_BY_SCTP);
	if (skb_at_tc_ingress(skb) && stage == LIBRARY_ON_ITS_WAY && !skb_dst(skb))
		find(skb)->is_mirrored = !skb_shared(skb); /* or else the copy takes its place */
	return copy;
}

/* These three pass no tracepoint. */
void __wrap___kfree_skb(struct sk_buff *skb)
{
	library_unfollow(skb);
	__real___kfree_skb(skb);
}

void __wrap_kfree_skb_partial(struct sk_buff *skb, bool head_stolen)
{
	library_unfollow(skb);
	__real_kfree_skb_partial(skb, head_stolen);
}

void __wrap_skb_attempt_defer_free(struct sk_buff *skb)
{
	library_unfollow(skb);
	__real_skb_attempt_defer_free(skb);
}

/* A shaper cuts up again what receive offload has joined, and may drop any part. */
struct sk_buff *__wrap___skb_gso_segment(struct sk_buff *skb, netdev_features_t features, bool tx_path)
{
	struct sk_buff *segments = __real___skb_gso_segment(skb, features, tx_path);
	unsigned int number = library_number_of(skb);
	bool is_kept;

	if (!IS_ERR_OR_NULL(segments) && segments != skb)
		library_unmark_outgoing(skb); /* its parts count in its place */
	if (IS_ERR_OR_NULL(segments) || library_unfollow(skb) == LIBRARY_UNFOLLOWED)
		return segments;
	is_kept = find(skb)->is_kept;
	for (struct sk_buff *segment = segments; segment; segment = segment->next) {
		segment->secmark = RECEIVED | number;
		follow(segment)->is_kept = is_kept;
		if (segment->next)
			number = HOST(split)(number);
	}
	return segments;
}

static bool is_backlogged(const struct followed *packet)
{
	return packet->met_lock && (packet->stage == LIBRARY_IN_TCP || packet->stage == LIBRARY_IN_SCTP);
}

static bool is_on_its_way(const struct followed *packet)
{
	const struct sk_buff *skb = packet->skb;

	return (packet->stage == LIBRARY_ON_ITS_WAY || is_backlogged(packet)) && skb->secmark == packet->mark &&
	       !has_owner(skb);
}

static bool is_among(const struct followed *packet, unsigned int count)
{
	return (int)(number_in(packet->mark) - count) < 0;
}

/* Releases come first, since a packet may have been joined to one that is kept. */
void library_tell_of_kept(unsigned int judged)
{
	struct followed *packet, *next;

	list_for_each_entry_safe(packet, next, &changed, changed)
	{
		if (!is_among(packet, judged) || is_on_its_way(packet))
			continue;
		if (packet->is_kept)
			HOST(judge)(number_in(packet->mark), LIBRARY_RELEASED, 0);
		list_del(&packet->changed);
		hash_del(&packet->by_mark);
		kfree(packet);
	}
	list_for_each_entry_safe(packet, next, &changed, changed)
	{
		if (!is_among(packet, judged))
			continue;
		HOST(judge)(number_in(packet->mark), LIBRARY_KEPT, 0);
		packet->is_kept = true;
		if (!is_backlogged(packet)) /* which nothing tells of leaving the backlog */
			list_del_init(&packet->changed);
	}
}
