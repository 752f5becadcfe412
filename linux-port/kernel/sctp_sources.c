// SPDX-License-Identifier: GPL-2.0-only
/*
 * If none of a socket's addresses has a route to a peer, SCTP asks for one from no address, and sends from whatever
 * that gives: by another NIC than the socket is bound to. Such a packet ends here, as one without a route does.
 *
 * A rule cannot refuse that route. An unbound socket asks in the same way, and a path without a route holds its whole
 * association to an MTU of 1,500.
 */
#include <net/ip_tunnels.h>
#include <net/sctp/sctp.h>
#include "library.h"

static bool covers(const struct sctp_bind_addr *bound, __be32 source)
{
	const struct sctp_sockaddr_entry *entry;

	guard(rcu)();
	list_for_each_entry_rcu(entry, &bound->address_list, list)
	{
		const union sctp_addr *own = &entry->a;

		if (own->sa.sa_family == AF_INET6 ? ipv6_addr_any(&own->v6.sin6_addr)
						  : !own->v4.sin_addr.s_addr || own->v4.sin_addr.s_addr == source)
			return true;
	}
	return list_empty(&bound->address_list);
}

/* An association keeps an address that the socket has given up, until the peer agrees. */
static bool may_send_from(const struct sctp_endpoint *endpoint, __be32 source)
{
	const struct sctp_association *association;

	if (covers(&endpoint->base.bind_addr, source))
		return true;
	list_for_each_entry(association, &endpoint->asocs,
			    asocs) if (covers(&association->base.bind_addr, source)) return true;
	return false;
}

static bool drop_stray(struct sock *sk, struct sk_buff *skb, __be32 source)
{
	if (!sk || !library_is_sctp(sk) || may_send_from(sctp_sk(sk)->ep, source))
		return false;
	IP_INC_STATS(sock_net(sk), IPSTATS_MIB_OUTNOROUTES);
	kfree_skb(skb);
	return true;
}

WRAPPED(__ip_queue_xmit);

int __wrap___ip_queue_xmit(struct sock *sk, struct sk_buff *skb, struct flowi *flow, __u8 tos)
{
	return drop_stray(sk, skb, flow->u.ip4.saddr) ? -EHOSTUNREACH : __real___ip_queue_xmit(sk, skb, flow, tos);
}

WRAPPED(iptunnel_xmit);

/* For SCTP in UDP. */
void __wrap_iptunnel_xmit(struct sock *sk, struct rtable *route, struct sk_buff *skb, __be32 source, __be32 destination,
			  u8 protocol, u8 tos, u8 ttl, __be16 flags, bool leaves_namespace)
{
	if (drop_stray(sk, skb, source))
		return ip_rt_put(route);
	__real_iptunnel_xmit(sk, route, skb, source, destination, protocol, tos, ttl, flags, leaves_namespace);
}
