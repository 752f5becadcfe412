// SPDX-License-Identifier: GPL-2.0-only
/* SCTP frees a packet that it refuses just as one that it has used. Its own record of the packet tells them apart. */
#include <net/sctp/sctp.h>
#include <net/sctp/sm.h>
#include "library.h"

static bool has_come(const struct sctp_tsnmap *map, u32 number)
{
	u32 gap = number - map->base_tsn;

	return TSN_lte(number, map->cumulative_tsn_ack_point) || (gap < map->len && test_bit(gap, map->tsn_map));
}

/* As it is freed. The record is then at the last chunk that was read, and data comes last. */
void library_judge_sctp(const struct sk_buff *skb)
{
	const struct sctp_chunk *chunk = SCTP_INPUT_CB(skb)->chunk;

	if (chunk->data_accepted || (chunk->asoc && sctp_state(chunk->asoc, CLOSED))) /* or it ended the association */
		return;
	if (!chunk->chunk_hdr) /* the socket's backlog had no room */
		return library_judge(skb, LIBRARY_SOCKET_FULL);
	if (chunk->pdiscard)
		return chunk->asoc ? library_judge(skb, LIBRARY_DISCARDED) : library_judge_unclaimed(skb);
	if (chunk->asoc && sctp_chunk_is_data(chunk) && chunk->subh.data_hdr &&
	    !has_come(&chunk->asoc->peer.tsn_map, ntohl(chunk->subh.data_hdr->tsn)))
		library_judge(skb, LIBRARY_SOCKET_FULL);
}
