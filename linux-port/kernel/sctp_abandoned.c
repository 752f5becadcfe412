// SPDX-License-Identifier: GPL-2.0-only
/*
 * Tells the host which chunks SCTP throws away for a FORWARD-TSN. Those that a socket has had, as the first pieces of
 * a long message, are not among them.
 *
 * SCTP is a module, whose functions the linker cannot wrap. But it calls these three through a table.
 */
#include <net/sctp/sctp.h>
#include <net/sctp/sm.h>
#include "library.h"

static struct sctp_stream_interleave real[2]; /* without interleaving, and with it */

/* The FORWARD-TSN that SCTP is at. */
static bool is_received;
static unsigned int packet;
static u32 new_number;
static enum { IDLE, SKIPPING_NUMBERS, SKIPPING_MESSAGES } step;

static struct sctp_stream_interleave *real_for(const struct sctp_association *association)
{
	return &real[association->stream.si->data_chunk_len == sizeof(struct sctp_idata_chunk)];
}

static void tell(u32 number)
{
	if (is_received)
		HOST(judge)(packet, LIBRARY_CHUNK_ABANDONED, number);
}

static bool validate(struct sctp_chunk *chunk)
{
	is_received = library_is_received(chunk->skb);
	packet = library_number_of(chunk->skb);
	return real_for(chunk->asoc)->validate_ftsn(chunk);
}

static void skip_numbers(struct sctp_ulpq *queue, u32 through)
{
	const struct sctp_tsnmap *map = &queue->asoc->peer.tsn_map;

	/* It may have taken a missing chunk once, and given it up for want of room. */
	for (u32 number = map->base_tsn; TSN_lte(number, through) && TSN_lte(number, map->max_tsn_seen); number++)
		if (!library_chunk_has_come(map, number))
			tell(number);
	new_number = through;
	step = SKIPPING_NUMBERS;
	real_for(queue->asoc)->report_ftsn(queue, through);
	step = IDLE;
}

static void skip_messages(struct sctp_ulpq *queue, struct sctp_chunk *chunk)
{
	step = SKIPPING_MESSAGES;
	real_for(queue->asoc)->handle_ftsn(queue, chunk);
	step = IDLE;
}

void library_watch_abandoning(const struct sctp_association *association)
{
	struct sctp_stream_interleave *table = association->stream.si;

	if (table->validate_ftsn == validate)
		return;
	*real_for(association) = *table;
	table->validate_ftsn = validate;
	table->report_ftsn = skip_numbers;
	table->handle_ftsn = skip_messages;
}

/* As it is freed. Skipping numbers may also put a later message together, which frees its first part for a copy. */
void library_tell_if_abandoned(struct sk_buff *skb)
{
	if (step == SKIPPING_MESSAGES || (step == SKIPPING_NUMBERS && TSN_lte(sctp_skb2event(skb)->tsn, new_number)))
		tell(sctp_skb2event(skb)->tsn);
}
