// SPDX-License-Identifier: GPL-2.0-only
/* The helpers that differ here. Linux has bpf_printk() only with its tracer, so this one writes to the log. */
#include <linux/bpf.h>
#include <linux/filter.h>
#include <linux/uaccess.h>
#include "../kernel/library.h"

WRAPPED(bpf_base_func_proto);

/* A task here serves any program, so these would tell of none. The verifier names a helper that is missing. */
const struct bpf_func_proto *__wrap_bpf_base_func_proto(enum bpf_func_id id, const struct bpf_prog *program)
{
	if (id == BPF_FUNC_get_current_pid_tgid || id == BPF_FUNC_get_ns_current_pid_tgid)
		return NULL;
	return __real_bpf_base_func_proto(id, program);
}

/* A program may give any address for a string, and what lies beyond the kernel's memory is the real machine's. */
bool copy_from_kernel_nofault_allowed(const void *address, size_t bytes)
{
	unsigned long offset = (unsigned long)address - PAGE_OFFSET;

	return offset < PFN_PHYS(max_mapnr) && bytes <= LIBRARY_BYTES - offset;
}

static int print(char *format, u32 format_bytes, const u64 *arguments, u32 count)
{
	struct bpf_bprintf_data data = { .get_bin_args = true, .get_buf = true };
	int result = bpf_bprintf_prepare(format, format_bytes, arguments, count, &data);

	if (result < 0)
		return result;
	result = bstr_printf(data.buf, MAX_BPRINTF_BUF, format, data.bin_args);
	pr_info("bpf_trace_printk: %s%s", data.buf, *data.buf && strchr(data.buf, 0)[-1] == '\n' ? "" : "\n");
	bpf_bprintf_cleanup(&data);
	return result;
}

BPF_CALL_5(print_few, char *, format, u32, format_bytes, u64, first, u64, second, u64, third)
{
	return print(format, format_bytes, (u64[]){ first, second, third }, 3);
}

BPF_CALL_4(print_many, char *, format, u32, format_bytes, const void *, arguments, u32, bytes)
{
	if (bytes % sizeof(u64) || bytes / sizeof(u64) > MAX_BPRINTF_VARARGS || (bytes && !arguments))
		return -EINVAL;
	return print(format, format_bytes, arguments, bytes / sizeof(u64));
}

#define PRINTS(function) \
	.func = function, .gpl_only = true, .ret_type = RET_INTEGER, .arg1_type = ARG_PTR_TO_MEM | MEM_RDONLY, \
	.arg2_type = ARG_CONST_SIZE

const struct bpf_func_proto *bpf_get_trace_printk_proto(void)
{
	static const struct bpf_func_proto helper = { PRINTS(print_few) };

	return &helper;
}

const struct bpf_func_proto *bpf_get_trace_vprintk_proto(void)
{
	static const struct bpf_func_proto helper = { PRINTS(print_many),
						      .arg3_type = ARG_PTR_TO_MEM | PTR_MAYBE_NULL | MEM_RDONLY,
						      .arg4_type = ARG_CONST_SIZE_OR_ZERO };

	return &helper;
}
