// SPDX-License-Identifier: GPL-2.0-only
/*
 * The NICs' driver. The card is the host's: it cuts up and times packets, and decides when to interrupt. Its link
 * carries bare IP packets. A sent buffer is freed only once it has left, so byte queue limits, TCP small queues and
 * the qdisc all feel the link's rate and its pauses.
 */
#include <linux/etherdevice.h>
#include <linux/ethtool.h>
#include <linux/if_vlan.h>
#include <linux/ip.h>
#include <linux/tcp.h>
#include <net/inet_ecn.h>
#include <net/ip.h>
#include <net/sch_generic.h>
#include "library.h"

/* With every segment's headers, as real drivers count for byte queue limits. A qdisc may compare its own count. */
#define SENT_BYTES(skb) (((unsigned int *)(skb)->cb)[0])

/* XDP has a ring of its own, so its bytes do not count for byte queue limits, nor do those hold it back. */
#define IS_FROM_XDP(skb) (((unsigned int *)(skb)->cb)[1])
#define XDP_RING_FRAMES 1024 /* of the largest size */

#define IPV6_HEADERS_BYTES (unsigned int)(ETH_HLEN + sizeof(struct ipv6hdr) + sizeof(struct frag_hdr))
#define ALL_QUEUES (LIBRARY_NICS_MAX * LIBRARY_QUEUES)

static struct net_device *nics[LIBRARY_NICS_MAX]; /* each has its index in dev_port */
static struct napi_struct napi; /* of them all */
static struct sk_buff_head arrived;
static unsigned int taken; /* of library.received */
static DECLARE_BITMAP(busy_queues, ALL_QUEUES);
static struct {
	struct sk_buff_head leaving;
	unsigned int freed; /* of library.sent */
	unsigned int xdp_bytes; /* among those that are leaving */
} queues[ALL_QUEUES];

bool library_is_nic(const struct net_device *device)
{
	return device->dev_port < LIBRARY_NICS_MAX && nics[device->dev_port] == device;
}

static struct netdev_queue *tx_queue(unsigned int queue)
{
	return netdev_get_tx_queue(nics[queue / LIBRARY_QUEUES], queue % LIBRARY_QUEUES);
}

static bool is_ipv6_frame(const struct sk_buff *skb) { return skb_eth_hdr(skb)->h_proto == htons(ETH_P_IPV6); }

static u16 select_queue(struct net_device *device, struct sk_buff *skb, struct net_device *subordinate)
{
	const struct library_call *call = in_task() ? current->thread.call : NULL;
	__be16 room, *start = skb_header_pointer(skb, ETH_HLEN, sizeof(room), &room);
	u8 tos;

	library_mark_outgoing(skb);
	if (!start)
		return 0;
	tos = ntohs(*start) >> (is_ipv6_frame(skb) ? 4 : 0);
	if (tos > INET_ECN_MASK || !call || !call->tos || skb_ensure_writable(skb, ETH_HLEN + sizeof(struct iphdr)))
		return tos >> 5;
	if (is_ipv6_frame(skb))
		ipv6_change_dsfield((struct ipv6hdr *)(skb->data + ETH_HLEN), INET_ECN_MASK, call->tos);
	else
		ipv4_change_dsfield((struct iphdr *)(skb->data + ETH_HLEN), INET_ECN_MASK, call->tos);
	return call->tos >> 5;
}

/* The card cuts up no packet that has extension headers. */
static netdev_features_t check_features(struct sk_buff *skb, struct net_device *device, netdev_features_t features)
{
	if (skb_is_gso(skb) && is_ipv6_frame(skb) && skb_network_header_len(skb) != sizeof(struct ipv6hdr))
		return features & ~NETIF_F_GSO_MASK;
	return vlan_features_check(skb, features);
}

static bool hand_over(struct sk_buff *skb, struct net_device *device, unsigned int queue)
{
	struct library_piece pieces[1 + MAX_SKB_FRAGS];
	struct library_frame frame = { .pieces = pieces, .bytes = skb->len - ETH_HLEN, .queue = queue };
	struct skb_shared_info *shared;

	if (!pskb_may_pull(skb, ETH_HLEN + sizeof(struct iphdr)))
		return false;
	frame.is_ipv6 = is_ipv6_frame(skb);
	if (frame.is_ipv6 ? !pskb_may_pull(skb, min(skb->len, IPV6_HEADERS_BYTES))
			  : skb_eth_hdr(skb)->h_proto != htons(ETH_P_IP))
		return false;
	shared = skb_shinfo(skb);
	pieces[0] = (struct library_piece){ skb->data + ETH_HLEN, skb_headlen(skb) - ETH_HLEN };
	for (int i = 0; i < shared->nr_frags; i++)
		pieces[1 + i] =
			(struct library_piece){ skb_frag_address(&shared->frags[i]), skb_frag_size(&shared->frags[i]) };
	if (skb->ip_summed == CHECKSUM_PARTIAL) {
		frame.checksum_from = skb_checksum_start_offset(skb) - ETH_HLEN;
		frame.checksum_at = frame.checksum_from + skb->csum_offset;
	}
	if (shared->gso_size) { /* Like hardware, this takes any transport header for TCP's. */
		frame.segment_bytes = shared->gso_size;
		frame.header_bytes = skb_tcp_all_headers(skb) - ETH_HLEN;
	}
	skb_tx_timestamp(skb);
	if (!HOST(transmit)(&frame))
		return false;
	SENT_BYTES(skb) = skb->len + (max_t(u16, shared->gso_segs, 1) - 1) * (ETH_HLEN + frame.header_bytes);
	return true;
}

static netdev_tx_t transmit(struct sk_buff *skb, struct net_device *device)
{
	unsigned int queue = device->dev_port * LIBRARY_QUEUES + skb_get_queue_mapping(skb);
	bool is_from_xdp = HAS_BPF && library_xdp_sends(skb);

	if ((is_from_xdp && queues[queue].xdp_bytes >= XDP_RING_FRAMES * device->mtu) ||
	    !hand_over(skb, device, queue)) {
		device->stats.tx_dropped++;
		dev_kfree_skb_any(skb);
		return NETDEV_TX_OK;
	}
	library_note_progress();
	__skb_queue_tail(&queues[queue].leaving, skb);
	__set_bit(queue, busy_queues);
	IS_FROM_XDP(skb) = is_from_xdp;
	if (is_from_xdp)
		queues[queue].xdp_bytes += SENT_BYTES(skb);
	else
		netdev_tx_sent_queue(tx_queue(queue), SENT_BYTES(skb));
	return NETDEV_TX_OK;
}

static void free_sent(unsigned int queue, int budget)
{
	unsigned int packets = library.sent[queue] - queues[queue].freed, bytes = 0;

	for (; queues[queue].freed != library.sent[queue]; queues[queue].freed++) {
		struct sk_buff *skb = __skb_dequeue(&queues[queue].leaving);

		if (HAS_BPF && IS_FROM_XDP(skb))
			queues[queue].xdp_bytes -= SENT_BYTES(skb);
		else
			bytes += SENT_BYTES(skb);
		napi_consume_skb(skb, budget);
	}
	if (skb_queue_empty(&queues[queue].leaving))
		__clear_bit(queue, busy_queues);
	netdev_tx_completed_queue(tx_queue(queue), packets, bytes);
}

/* On the host's stack. A buffer that is a piece of a page is one that receive offload can join without copying. */
unsigned char *library_receive(unsigned int nic, unsigned int bytes, int sound)
{
	bool has_xdp = HAS_BPF && library_xdp_is_attached(nics[nic]); /* which gets a page, as from real drivers */
	unsigned int ahead = (has_xdp ? XDP_PACKET_HEADROOM : NET_SKB_PAD) + NET_IP_ALIGN;
	unsigned int room = max_t(unsigned int, SKB_HEAD_ALIGN(ahead + ETH_HLEN + bytes), has_xdp ? PAGE_SIZE : 0);
	struct sk_buff *skb = room <= PAGE_FRAG_CACHE_MAX_SIZE ? build_skb(netdev_alloc_frag(room), room)
							       : alloc_skb(ahead + ETH_HLEN + bytes, GFP_ATOMIC);

	skb_reserve(skb, ahead);
	skb->dev = nics[nic];
	skb->ip_summed = sound ? CHECKSUM_UNNECESSARY : CHECKSUM_COMPLETE;
	library_mark_received(skb);
	__skb_queue_tail(&arrived, skb);
	return __skb_put(skb, ETH_HLEN + bytes) + ETH_HLEN;
}

static void pass_up(struct sk_buff *skb)
{
	struct net_device *device = skb->dev;
	struct ethhdr *ethernet = (void *)skb->data;

	if (!netif_running(device)) {
		device->stats.rx_dropped++;
		return kfree_skb_reason(skb, SKB_DROP_REASON_DEV_READY);
	}
	ether_addr_copy(ethernet->h_dest, device->dev_addr);
	device->stats.rx_packets++;
	device->stats.rx_bytes += skb->len;
	skb->protocol = eth_type_trans(skb, device);
	if (HAS_BPF && !library_xdp_passes(skb))
		return;
	if (skb->ip_summed == CHECKSUM_COMPLETE) { /* so UDP refuses a bad one now, and not when it is read */
		u64 counted = library_counted();

		skb->csum = csum_partial(skb->data, skb->len, 0);
		library_uncount_since(counted); /* that is the card's work */
		skb->csum_complete_sw = 1;
	}
	library_follow(skb);
	napi_gro_receive(&napi, skb);
}

static int poll(struct napi_struct *napi, int budget)
{
	unsigned long queue;
	int count = 0;

	if (test_bit(NAPI_STATE_IN_BUSY_POLL, &napi->state))
		library_note_bounded_wait();
	for_each_set_bit(queue, busy_queues, library.nics * LIBRARY_QUEUES)
		free_sent(queue, budget);
	for (; count < budget && taken != library.received; count++, taken++)
		pass_up(__skb_dequeue(&arrived));
	if (count < budget)
		napi_complete_done(napi, count);
	return count;
}

/* Receive offload may keep packets beyond a poll. */
void library_count_judged(void)
{
	unsigned int waiting = 0;
	unsigned long bucket;
	struct sk_buff *skb;

	if (in_serving_softirq() || local_softirq_pending() & BIT(NET_RX_SOFTIRQ))
		return;
	for_each_set_bit(bucket, &napi.gro_bitmask, GRO_HASH_BUCKETS)
		list_for_each_entry(skb, &napi.gro_hash[bucket].list, list) waiting =
			max(waiting, taken - library_number_of(skb));
	if (!napi.rx_count && waiting < taken - library.judged)
		library.judged = taken - waiting;
	library_tell_of_kept(library.judged);
}

/* Linux falls back to another, if the default does not start. */
bool library_has_default_qdisc(void)
{
	for (int queue = 0; queue < LIBRARY_QUEUES; queue++)
		if (rcu_dereference_raw(tx_queue(queue)->qdisc_sleeping)->ops != default_qdisc_ops)
			return false;
	return true;
}

void library_nic_interrupt(void)
{
	library.nic_interrupt = 0;
	napi_schedule_irqoff(&napi);
}

static int get_link_settings(struct net_device *device, struct ethtool_link_ksettings *settings)
{
	settings->base.speed = library.link_bits_per_second[device->dev_port] / 1000000;
	settings->base.duplex = DUPLEX_FULL;
	return 0;
}

static void get_counts(struct net_device *device, struct rtnl_link_stats64 *counts)
{
	struct library_totals sent;

	HOST(count_sent)(device->dev_port, &sent);
	netdev_stats_to_stats64(counts, &device->stats);
	counts->tx_packets = sent.packets;
	counts->tx_bytes = sent.ip_bytes + sent.packets * ETH_HLEN;
}

static const struct net_device_ops operations = {
	.ndo_start_xmit = transmit,
	.ndo_select_queue = select_queue,
	.ndo_features_check = check_features,
	.ndo_get_stats64 = get_counts,
	.ndo_set_mac_address = eth_mac_addr,
	.ndo_bpf = HAS_BPF ? library_xdp_command : NULL,
};

static const struct ethtool_ops tool_operations = {
	.get_link = ethtool_op_get_link,
	.get_link_ksettings = get_link_settings,
};

static void __init add_nic(unsigned int index)
{
	netdev_features_t unwanted = library.receive_offload ? 0 : NETIF_F_GRO;
	struct net_device *device = nics[index] = alloc_etherdev_mqs(0, LIBRARY_QUEUES, 1);

	device->dev_port = index;
	device->netdev_ops = &operations;
	device->ethtool_ops = &tool_operations;
	device->flags |= IFF_NOARP;
	device->mtu = device->max_mtu = library.mtu;
	device->features = NETIF_F_SG | NETIF_F_HW_CSUM | NETIF_F_RXCSUM;
	if (HAS_BPF)
		device->xdp_features = NETDEV_XDP_ACT_BASIC | NETDEV_XDP_ACT_REDIRECT;
	if (library.segmentation_offload) {
		device->hw_features = NETIF_F_TSO | NETIF_F_TSO6 | NETIF_F_TSO_ECN;
		device->features |= device->hw_features;
	} else {
		netif_set_tso_max_segs(device, 1);
		unwanted |= NETIF_F_GSO;
	}
	if (index == 0)
		netif_napi_add(device, &napi, poll);
	if (register_netdev(device))
		panic("cannot register eth%u", index);
	device->wanted_features &= ~unwanted;
	device->features &= ~unwanted;
	for (int queue = 0; queue < LIBRARY_QUEUES; queue++) {
		__skb_queue_head_init(&queues[index * LIBRARY_QUEUES + queue].leaving);
		netdev_get_tx_queue(device, queue)->dql.max_limit = library.queue_bytes;
	}
	if (index == 0)
		napi_enable(&napi);
	netif_carrier_off(device); /* only a change makes the link's state known */
	netif_carrier_on(device);
}

static int __init nic_init(void)
{
	__skb_queue_head_init(&arrived);
	for (unsigned int index = 0; index < library.nics; index++)
		add_nic(index);
	return 0;
}
device_initcall(nic_init);
