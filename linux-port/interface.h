/* SPDX-License-Identifier: GPL-2.0-only OR Apache-2.0 */
/*
 * All that a host knows of Linux built as a library, in C that is also C++. The image's ELF entry point takes
 * nothing and returns its library_kernel.
 *
 * The kernel has one CPU, and runs only inside run(), on stacks of its own. Time stands still meanwhile. Its other
 * functions play the devices: call them only between two runs, with `now` up to date.
 */
#ifndef LIBRARY_INTERFACE_H
#define LIBRARY_INTERFACE_H

#define LIBRARY_VERSION 12 /* goes up with every change to this file's meaning */
#define LIBRARY_NEVER (~0ULL)
#define LIBRARY_BYTES (1ULL << 30) /* the image and the zeroed, executable memory after it */
#define LIBRARY_NOTED LIBRARY_BYTES /* added to the addresses of noted pages: see kernel/payloads.c */
#define LIBRARY_NOTED_BYTES_MIN (32U << 10) /* they come in aligned blocks of at least so much */
#define LIBRARY_QUEUES 8 /* of each NIC; a packet's is the top three bits of its TOS */
#define LIBRARY_NICS_MAX 16

/* Calls beside those that have x86-64's numbers. */
enum {
	LIBRARY_WATCH = 1000, /* (fd, cookie, library_watched *): notify() is called until the descriptor is closed */
	LIBRARY_FILE_MODE, /* (path): gives st_mode */
	LIBRARY_HAS_DEFAULT_QDISC, /* (): whether each of eth0's queues got it */
};

struct library_watched {
	void *file; /* for poll() */
	unsigned long inode;
};

struct library_call {
	long number, arguments[6];
	int nonblocking; /* what O_NONBLOCK becomes for the descriptor in arguments[0]; negative if that is none */
	int tos; /* joins that of each packet which the call sends on a NIC with no more than ECN bits */
	int awaited; /* the host may set it at any time, to have finish() called */

	/* Set by the kernel. */
	int done, broke_pipe;
	long result;

	/* The kernel's own, and zero at first. */
	struct library_call *next;
	void *task;
	int interrupted;
};

struct library_piece {
	const unsigned char *data;
	unsigned int bytes;
};

/* An IP packet to send. Its first piece holds all its headers. */
struct library_frame {
	const struct library_piece *pieces;
	unsigned int bytes, queue; /* queues are counted NIC by NIC */
	unsigned int checksum_at; /* where a checksum was left unfinished, or 0 */
	unsigned int checksum_from; /* where the bytes that it covers begin */
	unsigned int segment_bytes; /* if not 0, it is to be cut up as TCP is, with so much after each `header_bytes` */
	unsigned int header_bytes;
	int is_ipv6;
};

enum library_reach { LIBRARY_REACHED, LIBRARY_FAULT, LIBRARY_LATER };

/* What becomes of a received packet. What is said of one holds for all that it has been joined with. */
enum library_fate {
	LIBRARY_JOINED, /* to the `other`, which alone is spoken of from now on */
	LIBRARY_HELD, /* it is a fragment that waits for the rest, with the `other`, which may be itself */
	LIBRARY_WHOLE, /* it is the first of fragments that have been put together; takes back LIBRARY_REASSEMBLY */
	LIBRARY_KEPT, /* a qdisc, a module or a backlog has it, and may yet drop it, though it counts among the `judged`
		       */
	LIBRARY_RELEASED, /* it was kept, and has now met its fate or is held */
	LIBRARY_IN_STREAM, /* TCP or SCTP has it, so only what take() names can be goodput */
	LIBRARY_RAW, /* takes that back: only a raw or packet socket has it */

	/* It is dropped. */
	LIBRARY_SOCKET_FULL,
	LIBRARY_PORT_CLOSED,
	LIBRARY_BAD_PACKET,
	LIBRARY_REASSEMBLY,
	LIBRARY_DISCARDED,
};

/* Bytes of a packet, and of those joined to it, that a protocol keeps for a socket. They may repeat earlier ones. */
struct library_data {
	unsigned long long stream; /* any number that no other has at the time */
	long long position; /* in the stream, of the payload's first byte */
	long long from, to; /* only what lies between these positions is meant */
	unsigned int packet;
	unsigned int payload_bytes; /* all that follows the transport's header */
	unsigned short source_port, destination_port;
	unsigned char protocol;
};

struct library_totals {
	unsigned long long packets, ip_bytes;
};

/* What the kernel asks of its host, on the stack that called run(). None of these may call it back. */
struct library_host {
	/* Whether the call's memory can be used now. After LIBRARY_LATER its task sleeps until resume(). */
	enum library_reach (*reach)(struct library_call *call, const void *address, unsigned long bytes, int writes);
	void (*finish)(struct library_call *call);
	void (*notify)(void *cookie, unsigned int events); /* these POLL bits may have come on */
	void (*signal)(void *cookie, int band); /* a POLL_ code for O_ASYNC; POLL_PRI stands for SIGURG too */
	void (*judge)(unsigned int packet, enum library_fate fate, unsigned int other); /* as receive() counts from 0 */
	/* Parts it from those that it was joined with. Gives the one that is spoken of for them, or itself if none. */
	unsigned int (*split)(unsigned int packet);
	void (*take)(const struct library_data *data);
	void (*deliver)(unsigned long long stream, long long to); /* what was taken before this position can be read */
	void (*forget)(unsigned long long stream); /* the rest never can */
	int (*transmit)(const struct library_frame *frame); /* copies it, or refuses it with 0 */
	void (*count_sent)(unsigned int nic, struct library_totals *totals); /* of what has begun to leave */
	void (*discard)(void *pages, unsigned long bytes); /* they become zeros, and take no memory */
	void (*copy_noted)(void *to, const void *from, unsigned long bytes); /* a memcpy() to or from noted pages */
	void (*forget_noted)(const void *pages, unsigned long bytes); /* they are noted no longer */
	void (*print)(const char *text, unsigned int bytes);
	void (*place_section)(const char *module, const char *section, unsigned long address); /* for a debugger */
	void (*miss_module)(const char *name);
	void (*panic)(const char *reason, const char *backtrace); /* does not return */
	/* For a counted call that polls. Unless this gives 0, resume() comes once its work so far is paid for. */
	int (*resume_when_paid)(struct library_call *call);
};

struct library_kernel {
	unsigned int version;

	/* Kept by the host. */
	unsigned long long now; /* ns, as CLOCK_MONOTONIC shows them */
	int notes_payloads; /* it lets the kernel begin to use noted pages */
	int nic_interrupt; /* cleared when it is taken */
	unsigned int received; /* how many of the packets that were given to receive() the driver may take */
	unsigned int
		sent[LIBRARY_NICS_MAX * LIBRARY_QUEUES]; /* how many of the frames that transmit() took have left */

	/* Set by run(). */
	int booted; /* calls may be made from now on */
	unsigned long long deadline; /* when it must run again */
	unsigned int judged; /* how many of the received packets have met their fate, or are held or kept */
	unsigned long long dropped_unsent; /* packets that a device or its qdisc dropped, or that transmit() refused */
	unsigned long long retransmissions, out_of_order; /* TCP's RetransSegs and TCPOFOQueue */
	int rehashed_in_vain; /* PLB has tried to move a connection that has no flow label */
	int refused_parameters; /* the log says which */

	void (*run)(void);
	void (*submit)(struct library_call *call);
	void (*resume)(struct library_call *call);
	void (*interrupt)(struct library_call *call); /* as a signal does */
	unsigned int (*poll)(void *file);
	/*
	 * Room for an IP packet, with room for an Ethernet header before it, both to be filled at once. The driver sets
	 * the destination. Its TCP or UDP checksum is checked unless it is `sound`.
	 */
	unsigned char *(*receive)(unsigned int nic, unsigned int bytes, int sound);
	int (*holds_unsent)(void); /* in a qdisc, or in a closed socket that still tries to deliver it */
	int (*is_nearly_full)(void); /* or else receive() surely has memory for 8 MiB more */
	/* A line for each frame, from these registers of a kernel that will not run again. */
	const char *(*backtrace)(unsigned long ip, unsigned long sp, unsigned long bp);

	/* Set before the first run(), which begins to boot. */
	const struct library_host *host;
	const char *parameters; /* of built-in modules, as on a command line */
	unsigned long long seed;
	unsigned long long realtime; /* ns since 1970, at the first `now` */
	unsigned long long link_bits_per_second[LIBRARY_NICS_MAX];
	unsigned int nics, mtu;
	unsigned int queue_bytes; /* the most that byte queue limits may allow */
	int segmentation_offload, receive_offload;

#if defined(CONFIG_LIBRARY_COUNTED) || !defined(__KERNEL__)
	unsigned long long
		*instructions; /* executed since the host last cleared it; only such a kernel has this field */
#endif
};

#endif
