/* SPDX-License-Identifier: GPL-2.0-only */
#include <asm/cache.h>
#include <asm/thread_info.h>
#include <asm-generic/vmlinux.lds.h>

OUTPUT_ARCH(i386:x86-64)
ENTRY(library_entry)
jiffies = jiffies_64;
PHDRS { text PT_LOAD FLAGS(5); data PT_LOAD FLAGS(6); dynamic PT_DYNAMIC; }

SECTIONS
{
	. = 0;
	.text : {
		library_base = .; _text = .; _stext = .;
#include "hot_text.lds"
		TEXT_TEXT *(.text.*) SCHED_TEXT LOCK_TEXT IRQENTRY_TEXT SOFTIRQENTRY_TEXT
		_etext = .;
	} :text
	INIT_TEXT_SECTION(PAGE_SIZE)
	.exit.text : { EXIT_TEXT }
	.eh_frame : { *(.eh_frame) }
	.rela.dyn : { *(.rela .rela*) }
	.dynsym : { *(.dynsym) }
	.dynstr : { *(.dynstr) }
	.hash : { *(.hash) }
	.gnu.hash : { *(.gnu.hash) }

	BTF
#undef BTF /* which RO_DATA() would give to each host */
#define BTF

	/* Hosts share every page before the first that is relocated. Of these, only the symbol table's last is. */
	.constants : {
		*(__ksymtab_strings)
		*(EXCLUDE_FILE(*kallsyms?.o) .rodata .rodata.*)
		*(.rodata)
	}

	. = ALIGN(PAGE_SIZE);
	.dynamic : { *(.dynamic) } :data :dynamic
	.got : { *(.got) *(.got.plt) } :data
	.hot : {
#include "hot_data.lds"
	}
	RO_DATA(PAGE_SIZE)
	__init_begin = .;
	INIT_DATA_SECTION(16)
	.exit.data : { EXIT_DATA }
	PERCPU_SECTION(L1_CACHE_BYTES)
	. = ALIGN(PAGE_SIZE);
	__init_end = .;
	_sdata = .;
	RW_DATA(L1_CACHE_BYTES, PAGE_SIZE, THREAD_SIZE)
	.data.rel : { *(.data.[!.]*) }
	EXCEPTION_TABLE(16)
	_edata = .;
	BSS_SECTION(0, PAGE_SIZE, 0)
	.bss.named : { *(.bss.[!.]*) }
	. = ALIGN(PAGE_SIZE);
	_end = .;

	STABS_DEBUG
	DWARF_DEBUG
	ELF_DETAILS
	DISCARDS
	/DISCARD/ : { *(.interp) }
}
