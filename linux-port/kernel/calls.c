// SPDX-License-Identifier: GPL-2.0-only
/* The calls that a host may make, and how it hears of its files. */
#include <linux/file.h>
#include <linux/namei.h>
#include <linux/poll.h>
#include <linux/slab.h>
#include <linux/syscalls.h>
#include <net/sock.h>
#include "library.h"

WRAPPED(sock_wake_async);
WRAPPED(sk_send_sigurg);

/* An entry on a socket's wait queue, as epoll would add. */
struct watch {
	poll_table table;
	wait_queue_entry_t entry;
	wait_queue_head_t *queue;
	struct socket *socket;
	void *cookie;
};

static DEFINE_XARRAY(watches); /* by descriptor */

static int on_wake(wait_queue_entry_t *entry, unsigned int mode, int sync, void *key)
{
	__poll_t any = EPOLLIN | EPOLLPRI | EPOLLOUT | EPOLLERR | EPOLLHUP | EPOLLRDHUP;

	HOST(notify)(container_of(entry, struct watch, entry)->cookie, key ? key_to_poll(key) : any);
	return 0;
}

/* Owners and their signals are the host's. When one is due is decided as Linux's own function does. */
int __wrap_sock_wake_async(struct socket_wq *queue, int how, int band)
{
	wait_queue_entry_t *entry;

	if (!queue || (how == SOCK_WAKE_WAITD && test_bit(SOCKWQ_ASYNC_WAITDATA, &queue->flags)) ||
	    (how == SOCK_WAKE_SPACE && !test_and_clear_bit(SOCKWQ_ASYNC_NOSPACE, &queue->flags)))
		return 0;
	list_for_each_entry(entry, &queue->wait.head, entry) if (entry->func == on_wake)
		HOST(signal)(container_of(entry, struct watch, entry)->cookie, band);
	return 0;
}

void __wrap_sk_send_sigurg(struct sock *sk)
{
	if (sk->sk_socket)
		__wrap_sock_wake_async(&sk->sk_socket->wq, SOCK_WAKE_URG, POLL_PRI);
}

static void enqueue(struct file *file, wait_queue_head_t *queue, poll_table *table)
{
	struct watch *watch = container_of(table, struct watch, table);

	if (watch->queue)
		panic("a socket that is polled on several wait queues is not supported");
	watch->queue = queue;
	add_wait_queue(queue, &watch->entry);
}

static long watch_file(unsigned int fd, void *cookie, struct library_watched *watched)
{
	struct watch *watch = kzalloc(sizeof(*watch), GFP_KERNEL | __GFP_NOFAIL);
	struct file *file = fget(fd);

	watch->cookie = cookie;
	init_waitqueue_func_entry(&watch->entry, on_wake);
	init_poll_funcptr(&watch->table, enqueue);
	xa_store(&watches, fd, watch, GFP_KERNEL | __GFP_NOFAIL);
	vfs_poll(file, &watch->table);
	watch->socket = sock_from_file(file);
	if (!HAS_BPF || watch->socket)
		sock_set_flag(watch->socket->sk, SOCK_FASYNC);
	*watched = (struct library_watched){ file, file_inode(file)->i_ino };
	fput(file);
	return 0;
}

static long close_file(unsigned int fd)
{
	struct watch *watch = xa_erase(&watches, fd);

	if (watch && watch->queue)
		remove_wait_queue(watch->queue, &watch->entry);
	if (watch && (!HAS_BPF || watch->socket))
		library_note_closing(watch->socket->sk);
	kfree(watch);
	return sys_close(fd);
}

/* On the host's stack, where no softirq may run. */
unsigned int library_poll(void *file)
{
	__poll_t events;

	preempt_count_add(SOFTIRQ_DISABLE_OFFSET);
	events = vfs_poll(file, NULL);
	preempt_count_sub(SOFTIRQ_DISABLE_OFFSET);
	return events;
}

static long file_mode(const char __user *name)
{
	struct path path;
	long result = user_path_at(AT_FDCWD, name, LOOKUP_FOLLOW, &path);

	if (result)
		return result;
	result = d_inode(path.dentry)->i_mode;
	path_put(&path);
	return result;
}

static void set_nonblocking(unsigned int fd, bool on)
{
	struct file *file = fget(fd);

	file->f_flags = (file->f_flags & ~O_NONBLOCK) | (on ? O_NONBLOCK : 0);
	fput(file);
}

/* By x86-64's numbers. */
static void *const calls[] = {
	[1] = sys_write,	 [3] = close_file,	 [8] = sys_lseek,	[16] = sys_ioctl,
	[19] = sys_readv,	 [20] = sys_writev,	 [41] = sys_socket,	[42] = sys_connect,
	[44] = sys_sendto,	 [45] = sys_recvfrom,	 [46] = sys_sendmsg,	[47] = sys_recvmsg,
	[48] = sys_shutdown,	 [49] = sys_bind,	 [50] = sys_listen,	[51] = sys_getsockname,
	[52] = sys_getpeername,	 [54] = sys_setsockopt,	 [55] = sys_getsockopt, [165] = sys_mount,
	[175] = sys_init_module, [217] = sys_getdents64, [257] = sys_openat,	[258] = sys_mkdirat,
	[288] = sys_accept4,	 [295] = sys_preadv,	 [296] = sys_pwritev,	[299] = sys_recvmmsg,
	[307] = sys_sendmmsg,
};

long library_dispatch(const struct library_call *call)
{
	long (*handler)(long, long, long, long, long, long);
	const long *words = call->arguments;
	long result;

	if (HAS_BPF && library_bpf_takes(call, &result))
		return result;
	if (call->number == LIBRARY_WATCH)
		return watch_file(words[0], (void *)words[1], (void *)words[2]);
	if (call->number == LIBRARY_FILE_MODE)
		return file_mode((void __user *)words[0]);
	if (call->number == LIBRARY_HAS_DEFAULT_QDISC)
		return library_has_default_qdisc();
	if (call->nonblocking >= 0)
		set_nonblocking(words[0], call->nonblocking);
	handler = (unsigned long)call->number < ARRAY_SIZE(calls) ? calls[call->number] : NULL;
	return handler ? handler(words[0], words[1], words[2], words[3], words[4], words[5]) : -ENOSYS;
}
