// SPDX-License-Identifier: GPL-2.0-only
/*
 * Memory that programs and the kernel share, with no MMU. The host shows a program the kernel's own pages, and gives
 * an AF_XDP socket memory that every process can reach.
 */
#include <linux/file.h>
#include <linux/mm.h>
#include <linux/slab.h>
#include <linux/vmalloc.h>
#include "../kernel/library.h"

WRAPPED(remap_vmalloc_range);
WRAPPED(pin_user_pages);
WRAPPED(unpin_user_pages_dirty_lock);
WRAPPED(vmap);
WRAPPED(vunmap);

/* Linux's own does not look at the length. */
int __wrap_remap_vmalloc_range(struct vm_area_struct *area, void *memory, unsigned long page)
{
	unsigned long pages = ksize(memory) / PAGE_SIZE;

	if (!PAGE_ALIGNED(memory) || page > pages || vma_pages(area) > pages - page)
		return -EINVAL;
	vm_flags_set(area, VM_USERMAP);
	return __real_remap_vmalloc_range(area, memory, page);
}

/* The file itself judges the request. */
long library_bpf_map(unsigned int fd, struct library_bpf_mapping *mapping)
{
	struct file *file = fget(fd);
	struct vm_area_struct area;
	long result = -ENODEV;

	vma_init(&area, &init_mm);
	area.vm_end = mapping->bytes;
	area.vm_pgoff = mapping->offset / PAGE_SIZE;
	area.vm_file = file;
	vm_flags_init(&area, VM_READ | VM_MAYREAD | VM_MAYWRITE | (mapping->is_shared ? VM_SHARED : 0) |
				     (mapping->is_writable ? VM_WRITE : 0));
	mmap_write_lock(&init_mm);
	if (file->f_op->mmap)
		result = file->f_op->mmap(file, &area);
	if (!result && area.vm_ops && area.vm_ops->close)
		area.vm_ops->close(&area);
	mmap_write_unlock(&init_mm);
	mapping->memory = (void *)area.vm_start;
	mapping->may_be_writable = !!(area.vm_flags & VM_MAYWRITE);
	fput(file);
	return result;
}

static bool is_hosts(const void *address) { return (unsigned long)address - PAGE_OFFSET >= LIBRARY_BYTES; }

/* Only a UMEM is pinned, and its pages are only given to vmap(). So the first stands for its address. */
long __wrap_pin_user_pages(unsigned long address, unsigned long count, unsigned int flags, struct page **pages)
{
	pages[0] = (void *)address;
	return count;
}

void __wrap_unpin_user_pages_dirty_lock(struct page **pages, unsigned long count, bool dirty) {}

/* For a ring buffer or a UMEM. */
void *__wrap_vmap(struct page **pages, unsigned int count, unsigned long flags, pgprot_t protection)
{
	if (!is_hosts(pages[0]))
		return library_map_ring(pages, count);
	BPF_HOST(hold)(pages[0]);
	return pages[0];
}

void __wrap_vunmap(const void *memory)
{
	if (is_hosts(memory))
		BPF_HOST(release)((void *)memory);
	else
		library_unmap_ring(memory);
}
