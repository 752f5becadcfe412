/* SPDX-License-Identifier: GPL-2.0-only */
/* What the files of this folder share, and what the rest of the port calls if HAS_BPF. */
#include "interface.h"

#define HAS_BPF IS_ENABLED(CONFIG_LIBRARY_BPF)

struct netdev_bpf;

/* As HOST(). */
#define BPF_HOST(name) \
	(library_callee = library_bpf_host->name, (typeof(library_bpf_host->name))(void *)library_call_host)
extern const struct library_bpf_host *library_bpf_host;

/* descriptors.c. Sees each call first, and is true if it has carried it out. */
bool library_bpf_takes(const struct library_call *call, long *result);

/* mappings.c */
long library_bpf_map(unsigned int fd, struct library_bpf_mapping *mapping);

/* rings.c */
void *library_map_ring(struct page **pages, unsigned int count);
void library_unmap_ring(const void *memory);
void library_mirror_rings(void);

/* xdp.c */
int library_xdp_command(struct net_device *device, struct netdev_bpf *command);
bool library_xdp_is_attached(const struct net_device *device);
bool library_xdp_passes(struct sk_buff *skb);
bool library_xdp_sends(const struct sk_buff *skb);
