// SPDX-License-Identifier: GPL-2.0-only
/*
 * A ring buffer maps its data twice in a row, which needs an MMU. Here the two halves are separate memory, and each
 * new record is copied to the other before any program can look.
 */
#include <linux/bpf.h>
#include <linux/slab.h>
#include <linux/vmalloc.h>
#include "../kernel/library.h"

struct ring {
	struct list_head node;
	void *memory, *data; /* the page before the data begins with the writer's position */
	unsigned long bytes; /* of one half */
	unsigned long copied; /* up to this position */
};

static LIST_HEAD(rings);

/* `pages` ends with the same run twice. They stay unused. */
void *library_map_ring(struct page **pages, unsigned int count)
{
	struct ring *ring = kzalloc(sizeof(*ring), GFP_KERNEL | __GFP_NOFAIL);
	unsigned int half = 1;

	while (half < count && pages[count - 1 - half] != pages[count - 1])
		half++;
	ring->memory = half < count ? vzalloc(PFN_PHYS(count)) : NULL;
	if (!ring->memory) {
		kfree(ring);
		return NULL;
	}
	ring->bytes = PFN_PHYS(half);
	ring->data = ring->memory + PFN_PHYS(count - 2 * half);
	list_add(&ring->node, &rings);
	return ring->memory;
}

void library_unmap_ring(const void *memory)
{
	struct ring *ring = list_first_entry(&rings, struct ring, node);

	while (ring->memory != memory)
		ring = list_next_entry(ring, node);
	list_del(&ring->node);
	vfree(memory);
	kfree(ring);
}

static void mirror(struct ring *ring)
{
	while (ring->copied != *(unsigned long *)(ring->data - PAGE_SIZE)) {
		unsigned long from = ring->copied & (ring->bytes - 1), bytes, before_end;
		u32 length = *(u32 *)(ring->data + from);

		if (length & BPF_RINGBUF_BUSY_BIT)
			return;
		bytes = round_up((length & ~BPF_RINGBUF_DISCARD_BIT) + BPF_RINGBUF_HDR_SZ, 8);
		before_end = min(bytes, ring->bytes - from);
		memcpy(ring->data + ring->bytes + from, ring->data + from, before_end);
		memcpy(ring->data, ring->data + ring->bytes, bytes - before_end);
		ring->copied += bytes;
	}
}

void library_mirror_rings(void)
{
	struct ring *ring;

	list_for_each_entry(ring, &rings, node) mirror(ring);
}
