/* SPDX-License-Identifier: GPL-2.0-only */
#ifndef _ASM_LIBRARY_ASM_PAGE_H
#define _ASM_LIBRARY_ASM_PAGE_H
#include <linux/const.h>
#define PAGE_SHIFT CONFIG_PAGE_SHIFT
#define PAGE_SIZE (_AC(1, UL) << PAGE_SHIFT)
#define PAGE_MASK (~(PAGE_SIZE - 1))
#ifndef __ASSEMBLY__
typedef struct {
	unsigned long pte;
} pte_t;
typedef struct {
	unsigned long pgd;
} pgd_t;
typedef struct {
	unsigned long pgprot;
} pgprot_t;
typedef struct page *pgtable_t;
#define pte_val(x) ((x).pte)
#define pgd_val(x) ((x).pgd)
#define pgprot_val(x) ((x).pgprot)
#define __pte(x) ((pte_t){ (x) })
#define __pgd(x) ((pgd_t){ (x) })
#define __pgprot(x) ((pgprot_t){ (x) })
#define clear_page(page) memset((page), 0, PAGE_SIZE)
#define copy_page(to, from) memcpy((to), (from), PAGE_SIZE)
#define clear_user_page(page, address, pg) clear_page(page)
#define copy_user_page(to, from, address, pg) copy_page(to, from)

struct page;
#define HAVE_ARCH_ALLOC_PAGE
#define HAVE_ARCH_FREE_PAGE
void arch_alloc_page(struct page *page, int order);
void arch_free_page(struct page *page, int order);

/* Physical address 0 is the image's first byte, and RAM follows the image. */
extern char library_base[];
#define PAGE_OFFSET ((unsigned long)library_base)
#ifdef CONFIG_LIBRARY_COUNTED
#define __pa(x) ((unsigned long)(x)-PAGE_OFFSET)
#else /* Some pages have a second address: see kernel/payloads.c. */
#define NOTED_SHIFT 30
#define __pa(x) (((unsigned long)(x)-PAGE_OFFSET) & ~(1UL << NOTED_SHIFT))
#define page_to_virt(page) \
	(library_first_address(page_to_phys(page)) + (((page)->flags >> PG_arch_1 & 1) << NOTED_SHIFT))
#endif
#define library_first_address(x) ((void *)((unsigned long)(x) + PAGE_OFFSET))
void *library_address_of(unsigned long physical);
#if defined(MODULE) && !defined(CONFIG_LIBRARY_COUNTED) /* which may reach a payload so, as a device does */
#define __va(x) library_address_of((unsigned long)(x))
#else
#define __va(x) library_first_address(x)
#endif
#define virt_to_pfn(x) (__pa(x) >> PAGE_SHIFT)
#define pfn_to_virt(pfn) __va((pfn) << PAGE_SHIFT)
#define virt_to_page(x) pfn_to_page(virt_to_pfn(x))
#define page_to_phys(page) (page_to_pfn(page) << PAGE_SHIFT)
#define virt_addr_valid(x) pfn_valid(virt_to_pfn(x))
#include <asm-generic/memory_model.h>
#include <asm-generic/getorder.h>
#endif
#endif
