// SPDX-License-Identifier: GPL-2.0-only
/* Linux's own compiler for x86-64, and what it needs of that architecture: a CPU that is the same on any machine. */
#include <linux/bpf.h>
#include <linux/filter.h>
#include <linux/if_vlan.h>
#include <linux/memory.h>
#include <linux/netdevice.h>
#include <linux/sort.h>
#include "../kernel/library.h"

#define boot_cpu_has(feature) HAS_##feature
#define HAS_X86_FEATURE_BMI2 true /* as in all of x86-64-v3 */

/* No mitigations, and no checks of the flow of control. */
#define cpu_feature_enabled(feature) false
#define cpu_wants_rethunk() false
#define its_static_thunk(reg) NULL
#define x86_return_thunk NULL
#define clear_bhb_loop NULL
#define is_endbr(word) false
#define ENDBR_INSN_SIZE 0
#define cfi_get_func_hash(function) 0
enum { cfi_bpf_hash, cfi_bpf_subprog_hash };
enum { CFI_OFF, CFI_KCFI, CFI_FINEIBT };
#define cfi_mode ((int)CFI_OFF)
extern char __x86_indirect_jump_thunk_array[], __x86_indirect_thunk_array[];

/* Its first passes take the code to lie at 0, from where a call reaches only a kernel at the top of all addresses. */
#define x86_call_depth_emit_accounting(code, function, ip) ({ (unsigned long)(ip) < LIBRARY_BYTES ? PAGE_OFFSET : 0; })

/* It patches only those of five bytes, which must be one instruction. */
#define ASM_NOP_MAX 5
static const u8 *const x86_nops[] = {
	"", "\x90", "\x66\x90", "\x0f\x1f\x00", "\x0f\x1f\x40\x00", "\x0f\x1f\x44\x00\x00"
};

/* Code is writable, and nothing else runs meanwhile. */
#define text_poke_bp(to, from, bytes, emulate) memcpy(to, from, bytes)
#define text_poke_copy memcpy
#define text_poke_set memset

/* Linux fills its first 2 MiB of room for programs with traps, which would cost every host that much. */
#define memset(to, value, bytes) ((bytes) < SZ_2M ? memset(to, value, bytes) : (to))

/*
 * A load by an untrusted pointer gives 0 from VSYSCALL_ADDR up, and round to the page after TASK_SIZE_MAX. That leaves
 * the kernel's own memory, which is all mapped. So no load faults, and the table of fixups is never read.
 */
#undef TASK_SIZE_MAX
#define TASK_SIZE_MAX (PAGE_OFFSET - PAGE_SIZE - 1)
#define VSYSCALL_ADDR (PAGE_OFFSET + LIBRARY_BYTES - sizeof(u64) + 1)
#define EX_TYPE_BPF 0
struct x86_registers {
	unsigned long r15, r14, r13, bx, r8, ax, cx, dx, si, di, ip;
};
#define pt_regs x86_registers
bool ex_handler_bpf(const struct exception_table_entry *entry, struct pt_regs *registers);

#include "net/bpf_jit_comp.c"
