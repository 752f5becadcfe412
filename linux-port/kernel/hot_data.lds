/* SPDX-License-Identifier: GPL-2.0-only */
/* The variables that traces of single steps show. See hot_text.lds. */

/* Nearly every run reads most of these. */
*(.bss.arrived .bss.atomic_spins .bss.block_flags.* .bss.busy_queues .bss.check_pages_enabled .bss.first_pending
  .bss.generic_xdp_needed_key .bss.init_on_alloc .bss.init_on_free .bss.ip4_min_ttl .bss.kernel_sp
  .bss.kmalloc_caches .bss.library .bss.library_callee .bss.library_host_sp .bss.library_irqs_enabled
  .bss.library_stack_end .bss.listen_drops .bss.marked .bss.max_pfn .bss.mem_map .bss.memalloc_socks_key .bss.napi
  .bss.netstamp_needed_key .bss.next_sweep .bss.nics .bss.page_group_by_mobility_disabled .bss.progress_at
  .bss.ptype_base .bss.resting .bss.rfs_needed .bss.rps_needed .bss.runs .bss.signalled .bss.softirq_vec .bss.spins
  .bss.sysctl_tcp_mem .bss.taken .bss.tcp_hashinfo .bss.tcp_memory_allocated .bss.tcp_memory_pressure
  .bss.tcp_tx_delay_enabled .bss.timekeeping_suspended .bss.tk_core .bss.use_backlog_threads_key .bss.vm_zone_stat
  .data.gfp_allowed_mask .data.jiffies_64 .data.library_timer_due .data.rel.local.arp_tbl .data.rel.local.changed
  .data.rel.local.dctcp .data.rel.local.ip_packet_type .data.rel.local.ipv4_dst_ops .data.rel.local.library_current
  .data.rel.local.net_hotdata .data.rel.local.pending_end .data.rel.local.sleepers .data.rel.local.source
  .data.rel.local.tcp_prot .data.rel.ro.local.inet_stream_ops .data.rel.ro.local.ipv4_specific
  .data.rel.ro.local.operations .data.rel.ro.local.socket_file_ops .data.tasks_without_call
  .rodata.dst_default_metrics)
*kernel/softirq.o(.data) *kernel/softirq.o(.data..shared_aligned) *kernel/softirq.o(__tracepoints)
*lib/irq_regs.o(.data) *net/core/dev.o(.data..shared_aligned) *net/core/skbuff.o(.data) *net/ipv4/tcp.o(.data)
*net/ipv4/tcp_output.o(.data)

/* It reads a few lines of these. */
*(.bss.base_crng .bss.bit_wait_table .bss.crng_is_ready .bss.dentry_cache .bss.filp_cachep .bss.followed
  .bss.inet_addr_lst .bss.inet_offloads .bss.inet_protos .bss.inetsw .bss.init_net .bss.net_families
  .bss.net_high_order_alloc_disable_key .bss.net_secret .bss.noted .bss.nr_files .bss.queues .bss.raw_v4_hashinfo
  .bss.sock_inode_cachep .bss.sock_mnt .bss.sysctl_net_busy_read .bss.table_perturb .bss.tcp_metrics_hash
  .bss.tcp_metrics_hash_log .bss.tcp_orphan_cache .bss.tcp_sockets_allocated .bss.tcpm_hash_key .bss.vm_node_stat
  .bss.watches .data.dctcp_alpha_on_init .data.dctcp_shift_g .data.files_stat .data.rel.local.inetsw_array
  .data.rel.local.init_nsproxy .data.rel.local.orphans .data.rel.local.rcu_ctrlblk .data.rel.local.segments
  .data.rel.local.tcp_request_sock_ops .data.rel.ro.local.arp_hh_ops .data.rel.ro.local.calls
  .data.rel.ro.local.eth_header_ops .data.rel.ro.local.inet_family_ops .data.rel.ro.local.offsets
  .data.rel.ro.local.sockfs_dentry_operations .data.rel.ro.local.sockfs_inode_ops .data.rel.ro.local.sockfs_ops
  .data.sysctl_rmem_default .data.sysctl_rmem_max .data.sysctl_tcp_max_orphans .data.sysctl_wmem_default)
*drivers/char/random.o(.data) *fs/dcache.o(.data) *fs/inode.o(.data) *kernel/sched/core.o(.data)
*kernel/time/timer.o(__tracepoints) *kernel/workqueue.o(.data) *mm/memblock.o(.ref.data)
*mm/slab_common.o(__tracepoints) *net/core/net-traces.o(__tracepoints)
*kernel/fork.o(.data)
