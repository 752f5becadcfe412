// SPDX-License-Identifier: GPL-2.0-only
/*
 * RAM follows the image. A host pays only for the pages that it touches, but describing all of them would touch
 * 16 MB. So the kernel boots with a little, is told of the whole for the sake of the limits that it derives, and is
 * given one more of the allocator's largest blocks whenever it has none left. Pages that stay free go back.
 */
#include <linux/memblock.h>
#include <linux/mm.h>
#include <linux/swap.h>
#include <asm/sections.h>
#include "library.h"

#define MAP_BYTES (LIBRARY_BYTES / PAGE_SIZE * sizeof(struct page))
#define PAGES_MAX ALIGN_DOWN((LIBRARY_BYTES - MAP_BYTES) / PAGE_SIZE, MAX_ORDER_NR_PAGES)
#define BOOT_BYTES_MIN SZ_2M
/* A page goes back once it has been free for one or two of these. Taking it again costs as much as a packet. */
#define SWEEP_NS (250 * NSEC_PER_USEC)

/* From mm/internal.h. They are code for booting, which is never freed here. */
void __init_single_page(struct page *page, unsigned long pfn, unsigned long zone, int nid);
void __free_pages_core(struct page *page, unsigned int order, enum meminit_context context);

char empty_zero_page[PAGE_SIZE] __page_aligned_bss;
EXPORT_SYMBOL(empty_zero_page);
EXPORT_SYMBOL(library_base);

/* A bit for each page. */
static struct {
	unsigned long taken, freed_lately, freed_earlier;
} states[PAGES_MAX / BITS_PER_LONG];
static u64 next_sweep;
static DECLARE_BITMAP(noted, LIBRARY_BYTES / LIBRARY_NOTED_BYTES_MIN); /* where a block of such pages begins */

/* The largest blocks that were taken whole, in runs from the top. Each holds how many of its run are left. */
static u8 runs[PAGES_MAX / MAX_ORDER_NR_PAGES];

static struct zone *the_zone(void) { return &NODE_DATA(0)->node_zones[ZONE_NORMAL]; }

static void __ref describe_pages(unsigned long first, unsigned long end)
{
	max_mapnr = max_pfn = max_low_pfn = end;
	high_memory = __va(PFN_PHYS(end));
	NODE_DATA(0)->node_spanned_pages = the_zone()->spanned_pages = end;
	for (; first < end; first++)
		__init_single_page(pfn_to_page(first), first, ZONE_NORMAL, 0);
}

static void __noreturn out_of_memory_for_good(void)
{
	panic("out of memory: its sockets and modules need more than the 1 GiB that a kernel has");
}

static void __ref grow(void)
{
	unsigned long first = max_pfn;

	if (first == PAGES_MAX || runs[first / MAX_ORDER_NR_PAGES])
		out_of_memory_for_good();
	describe_pages(first, first + MAX_ORDER_NR_PAGES);
	atomic_long_sub(MAX_ORDER_NR_PAGES, &the_zone()->managed_pages);
	__free_pages_core(pfn_to_page(first), MAX_PAGE_ORDER, MEMINIT_EARLY);
}

int library_is_nearly_full(void)
{
	unsigned long next = max_pfn / MAX_ORDER_NR_PAGES, spare = 4;

	return next + spare > ARRAY_SIZE(runs) || memchr_inv(&runs[next], 0, spare);
}

/* Zeroed and adjacent. They lie beyond all that the page allocator has been given. */
void *__ref library_take_blocks(unsigned long count)
{
	unsigned long first = ARRAY_SIZE(runs), found = 0;

	for (; found < count; found = runs[--first] ? 0 : found + 1)
		if (first == max_pfn / MAX_ORDER_NR_PAGES)
			return NULL;
	for (unsigned long block = 0; block < count; block++)
		runs[first + block] = count - block;
	for (unsigned long pfn = first * MAX_ORDER_NR_PAGES; pfn < (first + count) * MAX_ORDER_NR_PAGES; pfn++)
		__init_single_page(pfn_to_page(pfn), pfn, ZONE_NORMAL, 0);
	return pfn_to_virt(first * MAX_ORDER_NR_PAGES);
}

/* 0 for any other memory. */
unsigned long library_blocks_at(const void *address)
{
	unsigned long block = virt_to_pfn(address) / MAX_ORDER_NR_PAGES;

	return block < ARRAY_SIZE(runs) ? runs[block] : 0;
}

void library_return_blocks(const void *first)
{
	unsigned long count = library_blocks_at(first);

	memset(&runs[virt_to_pfn(first) / MAX_ORDER_NR_PAGES], 0, count);
	HOST(discard)((void *)first, PFN_PHYS(count * MAX_ORDER_NR_PAGES));
}

void __init library_init_memory(void)
{
	static unsigned long block_flags[BITS_TO_LONGS(PAGES_MAX / MAX_ORDER_NR_PAGES * NR_PAGEBLOCK_BITS)];
	unsigned long pages = ALIGN(PFN_UP(__pa(_end) + BOOT_BYTES_MIN), MAX_ORDER_NR_PAGES);
	unsigned long zones[MAX_NR_ZONES] = { [ZONE_NORMAL] = pages };

	memblock_add(0, PFN_PHYS(pages));
	memblock_reserve(0, __pa(_end));
	free_area_init(zones);

	/* These two move to where they can grow. */
	memblock_free(mem_map, pages * sizeof(struct page));
	HOST(discard)(mem_map, pages * sizeof(struct page));
	mem_map = NODE_DATA(0)->node_mem_map = __va(PFN_PHYS(PAGES_MAX));
	the_zone()->pageblock_flags = block_flags;
	describe_pages(0, pages);
}

void __init mem_init(void) { memblock_free_all(); }

void __init library_promise_memory(void)
{
	unsigned long rest = PAGES_MAX - the_zone()->present_pages;

	totalram_pages_add(rest);
	atomic_long_add(rest, &the_zone()->managed_pages);
}

/* There is nothing to reclaim, and more is always to be had. */
static int __init keep_no_reserve(void)
{
	memset(the_zone()->_watermark, 0, sizeof(the_zone()->_watermark));
	return 0;
}
postcore_initcall_sync(keep_no_reserve);

void free_initmem(void) {}

void arch_alloc_page(struct page *page, int order)
{
	unsigned long pfn = page_to_pfn(page), end = pfn + (1 << order);

	for (; pfn < end; pfn += BITS_PER_LONG)
		states[BIT_WORD(pfn)].taken |= BITMAP_FIRST_WORD_MASK(pfn) & BITMAP_LAST_WORD_MASK(end);
	if (unlikely(!the_zone()->free_area[MAX_PAGE_ORDER].nr_free))
		grow();
}

void library_mark_noted(const struct page *page) { __set_bit(page_to_phys(page) / LIBRARY_NOTED_BYTES_MIN, noted); }

void arch_free_page(struct page *page, int order)
{
	unsigned long pfn = page_to_pfn(page), end = pfn + (1 << order);

	if (HAS_NOTED_PAGES && PAGE_SIZE << order >= LIBRARY_NOTED_BYTES_MIN &&
	    __test_and_clear_bit(PFN_PHYS(pfn) / LIBRARY_NOTED_BYTES_MIN, noted))
		HOST(forget_noted)(pfn_to_virt(pfn) + LIBRARY_NOTED, PAGE_SIZE << order);
	for (; pfn < end; pfn += BITS_PER_LONG) {
		typeof(*states) *word = &states[BIT_WORD(pfn)];
		unsigned long bits = word->taken & BITMAP_FIRST_WORD_MASK(pfn) & BITMAP_LAST_WORD_MASK(end);

		word->taken &= ~bits;
		word->freed_lately |= bits;
	}
}

void library_give_back_pages(void)
{
	unsigned long index, first, end;

	if (likely(library.now < next_sweep))
		return;
	next_sweep = library.now + SWEEP_NS;
	for (index = 0; index < BIT_WORD(max_pfn); index++) {
		typeof(*states) *word = &states[index];
		unsigned long idle = word->freed_earlier & ~word->freed_lately & ~word->taken;

		word->freed_earlier = word->freed_lately;
		word->freed_lately = 0;
		for_each_set_bitrange(first, end, &idle, BITS_PER_LONG)
			HOST(discard)(pfn_to_virt(index * BITS_PER_LONG + first), PFN_PHYS(end - first));
	}
}
