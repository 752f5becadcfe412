// SPDX-License-Identifier: GPL-2.0-only
/* A default qdisc must hold as many sockets' send buffers as Linux's does, also where those buffers have been raised.
 */
#include <linux/netdevice.h>
#include <linux/sizes.h>
#include <net/pkt_sched.h>

static int scale = 1;

static const struct {
	const char *qdisc;
	u16 option;
	u32 linuxs;
} limits[] = {
	{ "codel", TCA_CODEL_LIMIT, 1000 },
	{ "fq", TCA_FQ_PLIMIT, 10000 },
	{ "fq", TCA_FQ_FLOW_PLIMIT, 100 },
	{ "fq_codel", TCA_FQ_CODEL_LIMIT, 10240 },
	{ "fq_codel", TCA_FQ_CODEL_MEMORY_LIMIT, SZ_32M },
};

static int set_option(struct Qdisc *qdisc, u16 option, u32 value)
{
	struct {
		struct nlattr all, one;
		u32 value;
	} options = { { sizeof(options), TCA_OPTIONS }, { NLA_HDRLEN + sizeof(value), option }, value };

	return qdisc->ops->change(qdisc, &options.all, NULL);
}

/* A FIFO's one option is no attribute, but the limit itself. */
static int set_fifo_limit(struct Qdisc *qdisc, u32 value)
{
	struct {
		struct nlattr all;
		struct tc_fifo_qopt fifo;
	} options = { { sizeof(options), TCA_OPTIONS }, { value } };

	return qdisc->ops->change(qdisc, &options.all, NULL);
}

static void raise_limits(struct net_device *device, struct netdev_queue *queue, void *unused)
{
	struct Qdisc *qdisc = rtnl_dereference(queue->qdisc_sleeping);

	if (qdisc->handle || qdisc->ops != default_qdisc_ops) /* a program has chosen it */
		return;
	/* A ring is one allocation. The largest still holds more packets than the largest send buffer. */
	if (qdisc->ops->change_tx_queue_len)
		BUG_ON(qdisc->ops->change_tx_queue_len(
			qdisc, min_t(u32, DEFAULT_TX_QUEUE_LEN * scale, KMALLOC_MAX_SIZE / sizeof(void *))));
	if (qdisc->ops == &pfifo_qdisc_ops || qdisc->ops == &bfifo_qdisc_ops ||
	    qdisc->ops == &pfifo_head_drop_qdisc_ops)
		BUG_ON(set_fifo_limit(qdisc, min_t(u64, (u64)qdisc->limit * scale, SZ_1G)));
	for (int i = 0; i < ARRAY_SIZE(limits); i++)
		if (!strcmp(qdisc->ops->id, limits[i].qdisc))
			BUG_ON(set_option(qdisc, limits[i].option, min_t(u64, (u64)limits[i].linuxs * scale, SZ_256M)));
}

static int notice(struct notifier_block *block, unsigned long event, void *info)
{
	if (event == NETDEV_UP && scale > 1)
		netdev_for_each_tx_queue(netdev_notifier_info_to_dev(info), raise_limits, NULL);
	return NOTIFY_DONE;
}

static int __init offer_scale(void)
{
	static struct notifier_block notices = { notice };
	static int most = 2048;
	static struct ctl_table settings[] = { {
		.procname = "default_qdisc_scale",
		.data = &scale,
		.maxlen = sizeof(scale),
		.mode = 0644,
		.proc_handler = proc_dointvec_minmax,
		.extra1 = SYSCTL_ONE,
		.extra2 = &most,
	} };

	return register_net_sysctl(&init_net, "net/core", settings) ? register_netdevice_notifier(&notices) : -ENOMEM;
}
late_initcall(offer_scale);
