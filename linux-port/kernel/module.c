// SPDX-License-Identifier: GPL-2.0-only
/* Modules land in RAM, which follows the image, so 32-bit offsets reach everything. */
#include <linux/elf.h>
#include <linux/execmem.h>
#include <linux/module.h>
#include <linux/moduleloader.h>
#include <linux/unaligned.h>
#include "library.h"

enum { R_NONE = 0, R_64 = 1, R_PC32 = 2, R_PLT32 = 4, R_GOTPCREL = 9, R_PC64 = 24, R_GOTPCRELX = 41 };

/* Without an MMU these are ignored, but they may not be zero. */
struct execmem_info *__init execmem_arch_setup(void)
{
	static struct execmem_info info = { { { .start = 1, .end = ~0UL, .pgprot = { 1 }, .alignment = 1 } } };

	return &info;
}

int apply_relocate_add(Elf_Shdr *sections, const char *names, unsigned int symbols, unsigned int index,
		       struct module *module)
{
	Elf_Rela *entry = (void *)sections[index].sh_addr, *end = (void *)entry + sections[index].sh_size;

	for (; entry < end; entry++) {
		u8 *place = (u8 *)sections[sections[index].sh_info].sh_addr + entry->r_offset;
		Elf_Sym *symbol = (Elf_Sym *)sections[symbols].sh_addr + ELF64_R_SYM(entry->r_info);
		u64 value = symbol->st_value + entry->r_addend;

		if (IS_ENABLED(CONFIG_LIBRARY_COUNTED) && symbol->st_value == (u64)__real_schedule)
			value = (u64)__wrap_schedule + entry->r_addend;
		if (HAS_NOTED_PAGES && symbol->st_value == (u64)__alloc_pages_noprof)
			value = (u64)library_alloc_for_module + entry->r_addend;
		switch (ELF64_R_TYPE(entry->r_info)) {
		case R_NONE:
			break;
		case R_64:
			put_unaligned(value, (u64 *)place);
			break;
		case R_PC64:
			put_unaligned(value - (u64)place, (u64 *)place);
			break;
		case R_GOTPCREL:
		case R_GOTPCRELX: /* the call of mcount, which is made direct as a linker would */
			if (memcmp(place - 2, "\xff\x15", 2))
				goto unsupported;
			memcpy(place - 2, "\x67\xe8", 2);
			fallthrough;
		case R_PC32:
		case R_PLT32:
			put_unaligned(value - (u64)place, (u32 *)place);
			break;
		default:
		unsupported:
			pr_err("%s: relocation %llu is not supported\n", module->name, ELF64_R_TYPE(entry->r_info));
			return -ENOEXEC;
		}
	}
	return 0;
}

int module_finalize(const Elf_Ehdr *header, const Elf_Shdr *sections, struct module *module)
{
	const char *names = (const char *)header + sections[header->e_shstrndx].sh_offset;

	for (const Elf_Shdr *section = sections; section < sections + header->e_shnum; section++)
		if (section->sh_size && within_module(section->sh_addr, module))
			HOST(place_section)(module->name, names + section->sh_name, section->sh_addr);
	return 0;
}

/* There is no modprobe to run. */
int __wrap___request_module(bool wait, const char *format, ...)
{
	char name[MODULE_NAME_LEN];
	va_list arguments;

	va_start(arguments, format);
	vsnprintf(name, sizeof(name), format, arguments);
	va_end(arguments);
	HOST(miss_module)(name);
	return -ENOENT;
}
