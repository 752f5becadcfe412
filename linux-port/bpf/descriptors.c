// SPDX-License-Identifier: GPL-2.0-only
/*
 * bpf(), and the programs' descriptors. Those turn up in attributes, instructions, maps, netlink messages and socket
 * options, so they are translated in the one place where Linux looks any of them up.
 */
#include <linux/bpf.h>
#include <linux/file.h>
#include <linux/net.h>
#include <linux/syscalls.h>
#include "../kernel/library.h"

enum { SETSOCKOPT_NUMBER = 54, BPF_CALL_NUMBER = 321 }; /* of x86-64 */

WRAPPED(fdget);
WRAPPED(fdget_pos);
WRAPPED(sockfd_lookup);

const struct library_bpf_host *library_bpf_host;

/* A call on a descriptor looks that up before any other. */
static unsigned int translated(unsigned int fd)
{
	struct library_call *call = current->thread.call;
	bool is_own = current->thread.own_descriptor_is_next;

	current->thread.own_descriptor_is_next = false;
	return is_own || !call ? fd : BPF_HOST(descriptor)(call, fd);
}

struct fd __wrap_fdget(unsigned int fd) { return __real_fdget(translated(fd)); }
struct fd __wrap_fdget_pos(unsigned int fd) { return __real_fdget_pos(translated(fd)); }
struct socket *__wrap_sockfd_lookup(int fd, int *error) { return __real_sockfd_lookup(translated(fd), error); }

static unsigned int own(unsigned int fd)
{
	current->thread.own_descriptor_is_next = true;
	return fd;
}

static long tell_name(unsigned int fd, char *name)
{
	CLASS(fd, held)(own(fd));

	if (!sock_from_file(fd_file(held)))
		strscpy(name, fd_file(held)->f_path.dentry->d_name.name, LIBRARY_BPF_NAME_BYTES);
	return 0;
}

static long reopen(unsigned int fd, int flags)
{
	int mode = bpf_get_file_flag(flags), result;
	struct bpf_link *link;
	struct bpf_prog *program;
	struct bpf_map *map;

	if (mode < 0)
		return mode;
	map = bpf_map_get_with_uref(own(fd));
	if (!IS_ERR(map)) {
		result = bpf_map_new_fd(map, mode);
		if (result < 0)
			bpf_map_put_with_uref(map);
		return result;
	}
	program = bpf_prog_get(own(fd));
	if (!IS_ERR(program)) {
		result = bpf_prog_new_fd(program);
		if (result < 0)
			bpf_prog_put(program);
		return result;
	}
	link = bpf_link_get_from_fd(own(fd));
	if (IS_ERR(link))
		return -EINVAL;
	result = mode == O_RDWR ? bpf_link_new_fd(link) : -EINVAL;
	if (result < 0)
		bpf_link_put(link);
	return result;
}

static long per_cpu_bytes(unsigned int fd)
{
	struct bpf_map *map = bpf_map_get(own(fd));
	long bytes = 0;

	if (IS_ERR(map))
		return 0;
	if (map->map_type == BPF_MAP_TYPE_PERCPU_ARRAY || map->map_type == BPF_MAP_TYPE_PERCPU_HASH ||
	    map->map_type == BPF_MAP_TYPE_LRU_PERCPU_HASH)
		bytes = round_up(map->value_size, 8);
	bpf_map_put(map);
	return bytes;
}

static long map_id(unsigned int fd)
{
	struct bpf_map *map = bpf_map_get(own(fd));
	long id;

	if (IS_ERR(map))
		return 0;
	id = map->id;
	bpf_map_put(map);
	return id;
}

bool library_bpf_takes(const struct library_call *call, long *result)
{
	const long *words = call->arguments;

	current->thread.own_descriptor_is_next = call->number != BPF_CALL_NUMBER;
	switch (call->number) {
	case BPF_CALL_NUMBER:
		*result = sys_bpf(words[0], (void __user *)words[1], words[2]);
		return true;
	case SETSOCKOPT_NUMBER:
		if ((int)words[1] != SOL_XDP)
			return false;
		current->mm = &init_mm; /* which is locked for pinning a UMEM */
		*result = sys_setsockopt(words[0], words[1], words[2], (char __user *)words[3], words[4]);
		current->mm = NULL;
		return true;
	case LIBRARY_BPF_START:
		library_bpf_host = (void *)words[0];
		*result = 0;
		return true;
	case LIBRARY_BPF_NAME:
		*result = tell_name(words[0], (char *)words[1]);
		return true;
	case LIBRARY_BPF_REOPEN:
		*result = reopen(words[0], words[1]);
		return true;
	case LIBRARY_BPF_MAP:
		*result = library_bpf_map(words[0], (void *)words[1]);
		return true;
	case LIBRARY_BPF_PER_CPU_BYTES:
		*result = per_cpu_bytes(words[0]);
		return true;
	case LIBRARY_BPF_MAP_ID:
		*result = map_id(words[0]);
		return true;
	default:
		return false;
	}
}
