// SPDX-License-Identifier: GPL-2.0-only
/*
 * Without an MMU vmalloc() is kmalloc() with __GFP_COMP, and ends at the page allocator's largest block. What is
 * larger gets a run of such blocks.
 */
#include <linux/mm.h>
#include <linux/slab.h>
#include <linux/vmalloc.h>
#include "library.h"

WRAPPED(__kmalloc_noprof);
WRAPPED(krealloc_noprof);
WRAPPED(ksize);
WRAPPED(kfree);
WRAPPED(vmalloc_user_noprof);
WRAPPED(vmalloc_32_user_noprof);

/* Linux's own look at the caller's address space, and no task here has one. */
void *__wrap_vmalloc_user_noprof(unsigned long bytes) { return vzalloc_noprof(bytes); }
void *__wrap_vmalloc_32_user_noprof(unsigned long bytes) { return vzalloc_noprof(bytes); }

static bool needs_blocks(size_t bytes, gfp_t flags) { return bytes > KMALLOC_MAX_SIZE && flags & __GFP_COMP; }

void *__wrap___kmalloc_noprof(size_t bytes, gfp_t flags)
{
	if (unlikely(needs_blocks(bytes, flags)))
		return library_take_blocks((bytes - 1) / KMALLOC_MAX_SIZE + 1);
	return __real___kmalloc_noprof(bytes, flags);
}

size_t __wrap_ksize(const void *memory) { return library_blocks_at(memory) * KMALLOC_MAX_SIZE ?: __real_ksize(memory); }

void __wrap_kfree(const void *memory)
{
	if (unlikely(library_blocks_at(memory)))
		return library_return_blocks(memory);
	__real_kfree(memory);
}

void *__wrap_krealloc_noprof(const void *old, size_t bytes, gfp_t flags)
{
	void *moved;

	if (!library_blocks_at(old) && !needs_blocks(bytes, flags))
		return __real_krealloc_noprof(old, bytes, flags);
	moved = __wrap___kmalloc_noprof(bytes, flags);
	if (moved && old) {
		memcpy(moved, old, min(bytes, __wrap_ksize(old)));
		__wrap_kfree(old);
	}
	return moved;
}
