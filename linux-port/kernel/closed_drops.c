// SPDX-License-Identifier: GPL-2.0-only
/* Data for a TCP or MPTCP connection that its program has closed. Linux frees it with no reason. */
#include <net/tcp.h>
#include <../net/mptcp/protocol.h>
#include "library.h"

WRAPPED(tcp_timewait_state_process);

enum tcp_tw_status __wrap_tcp_timewait_state_process(struct inet_timewait_sock *tw, struct sk_buff *skb,
						     const struct tcphdr *header, u32 *isn)
{
	enum tcp_tw_status status = __real_tcp_timewait_state_process(tw, skb, header, isn);

	if (status == TCP_TW_RST && library_is_received(skb))
		library_judge(skb, LIBRARY_PORT_CLOSED);
	return status;
}

/* A subflow goes on taking data that nobody can read. */
void library_judge_mptcp(struct sock *sk, const struct sk_buff *skb)
{
	const struct tcphdr *header = (const struct tcphdr *)skb->data;
	unsigned int bytes = skb->len - header->doff * 4;
	const struct sock *connection;

	if (!sk_is_mptcp(sk) || !bytes || !after(ntohl(header->seq) + bytes, tcp_sk(sk)->rcv_nxt))
		return;
	connection = mptcp_subflow_ctx(sk) ? mptcp_subflow_ctx(sk)->conn : NULL;
	if (connection && sock_flag(connection, SOCK_DEAD) && connection->sk_shutdown == SHUTDOWN_MASK)
		library_judge(skb, LIBRARY_PORT_CLOSED);
}
