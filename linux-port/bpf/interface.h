/* SPDX-License-Identifier: GPL-2.0-only OR Apache-2.0 */
/* What a kernel that is built with BPF adds to ../interface.h. Its LIBRARY_VERSION holds for this file too. */
#ifndef LIBRARY_BPF_INTERFACE_H
#define LIBRARY_BPF_INTERFACE_H
#include "../interface.h"

#define LIBRARY_BPF_NAME_BYTES 16

/*
 * Such a kernel also takes bpf(). A descriptor that any call gives is the kernel's, and so is the one that a call is
 * made on. Any other that it meets, in an attribute, an instruction, a map or a message, is the program's.
 */
enum {
	LIBRARY_BPF_START = 1100, /* (const library_bpf_host *): comes before all others */
	LIBRARY_BPF_NAME, /* (fd, char[LIBRARY_BPF_NAME_BYTES]): that of an anonymous inode, such as "bpf-map" */
	LIBRARY_BPF_REOPEN, /* (fd, BPF_OBJ_GET's flags): a new descriptor for that map, program or link */
	LIBRARY_BPF_MAP, /* (fd, library_bpf_mapping *): as mmap() of a map or of an AF_XDP socket's ring */
	LIBRARY_BPF_PER_CPU_BYTES, /* (fd): of one CPU's value, or 0 unless it is a map with a value for each */
	LIBRARY_BPF_MAP_ID, /* (fd): the same for all descriptors of one map, or 0 unless it is a map */
};

struct library_bpf_mapping {
	unsigned long offset, bytes;
	int is_shared, is_writable;

	/* Set by the kernel. It lasts while the descriptor does. */
	void *memory;
	int may_be_writable;
};

/* Under the same rules as library_host. */
struct library_bpf_host {
	/* The kernel's descriptor for one of the program that made the call, or a negative number. */
	int (*descriptor)(struct library_call *call, int programs);

	/* XDP_UMEM_REG is given memory of the host's, which the kernel may use at any time between these two. */
	void (*hold)(void *memory);
	void (*release)(void *memory);
};

#endif
