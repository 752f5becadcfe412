// SPDX-License-Identifier: GPL-2.0-only
/* PLB moves a connection by giving it another flow label. Without one it goes through the motions, and says nothing. */
#include <net/ipv6.h>
#include <net/tcp.h>
#include "library.h"

static bool has_drawn_label(const struct sock *sk)
{
#if IS_ENABLED(CONFIG_IPV6)
	int policy = sock_net(sk)->ipv6.sysctl.auto_flowlabels;

	if (sk->sk_family == AF_INET6 && !ipv6_addr_v4mapped(&sk->sk_v6_daddr))
		return policy != IP6_AUTO_FLOW_LABEL_OFF &&
		       (policy == IP6_AUTO_FLOW_LABEL_FORCED || ip6_autoflowlabel(sock_net(sk), sk)) &&
		       !(inet6_sk(sk)->flow_label & IPV6_FLOWLABEL_MASK);
#endif
	return false;
}

WRAPPED(tcp_plb_check_rehash);

void __wrap_tcp_plb_check_rehash(struct sock *sk, struct tcp_plb_state *plb)
{
	u32 before = tcp_sk(sk)->plb_rehash;

	__real_tcp_plb_check_rehash(sk, plb);
	if (tcp_sk(sk)->plb_rehash != before && !has_drawn_label(sk))
		library.rehashed_in_vain = 1;
}
