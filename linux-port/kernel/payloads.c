// SPDX-License-Identifier: GPL-2.0-only
/*
 * Pages for payloads that are yet to be sent. Nearly all are only copied in and handed to the card, so the host may
 * note what they hold in place of storing it. Such a page's address lies LIBRARY_NOTED higher, where nothing is
 * mapped. Copies and sums ask the host. Any other access faults, and the host then stores every page for good.
 */
#include <linux/mm.h>
#include <net/sock.h>
#include "library.h"

WRAPPED(sk_page_frag_refill);

/* Nobody may have its address yet. The flag lasts until it is freed. */
static void begin_noting(struct page *page)
{
	unsigned long pages = compound_nr(page);

	if (!library.notes_payloads || pages * PAGE_SIZE < LIBRARY_NOTED_BYTES_MIN || page->flags & BIT(PG_arch_1))
		return;
	for (unsigned long i = 0; i < pages; i++)
		page[i].flags |= BIT(PG_arch_1);
	library_mark_noted(page);
}

bool __wrap_sk_page_frag_refill(struct sock *sk, struct page_frag *room)
{
	if (!__real_sk_page_frag_refill(sk, room))
		return false;
	if (room->offset == 0 && page_ref_count(room->page) == 1)
		begin_noting(room->page);
	return true;
}

/* A module's __va(). */
void *library_address_of(unsigned long physical)
{
	if (!pfn_valid(PHYS_PFN(physical)))
		return __va(physical);
	return page_address(pfn_to_page(PHYS_PFN(physical))) + offset_in_page(physical);
}
EXPORT_SYMBOL(library_address_of);

/* Stands in for __alloc_pages(). A protocol that fills its own buffers asks as skb_page_frag_refill() does. */
struct page *library_alloc_for_module(gfp_t flags, unsigned int order, int node, nodemask_t *nodes)
{
	struct page *page = __alloc_pages_noprof(flags, order, node, nodes);

	if (page && (flags & (__GFP_COMP | __GFP_NORETRY | __GFP_ZERO)) == (__GFP_COMP | __GFP_NORETRY))
		begin_noting(page);
	return page;
}
