/* SPDX-License-Identifier: GPL-2.0-only */
/*
 * The functions that profiles show, for vmlinux.lds.S to place side by side. A host wakes with an empty TLB, and each
 * page that it touches costs a walk. Only speed depends on this list, and a name that a kernel lacks is passed over.
 */

/* Any packet's path */
*(.text.____sys_sendmsg .text.___neigh_create .text.___slab_alloc.* .text.___sys_sendmsg .text.__alloc_pages_noprof
  .text.__build_skb_around .text.__dev_queue_xmit .text.__fq_codel_dequeue .text.__free_one_page
  .text.__ip_queue_xmit .text.__kmalloc_cache_noprof .text.__kmalloc_noprof .text.__local_bh_enable_ip
  .text.__napi_poll .text.__napi_schedule_irqoff .text.__netdev_alloc_frag_align .text.__netif_receive_skb_core.*
  .text.__netif_receive_skb_list_core .text.__page_frag_alloc_align .text.__prep_compound_page .text.__qdisc_run
  .text.__rmqueue_pcplist .text.__skb_datagram_iter .text.__slab_free.* .text.__traceiter_consume_skb
  .text.__traceiter_net_dev_start_xmit .text.__traceiter_sk_data_ready .text.__wake_up_common
  .text.__wrap___dev_queue_xmit .text.__wrap_sock_wake_async .text.__zone_watermark_ok .text._copy_from_iter
  .text._copy_from_user .text._copy_to_iter .text.arch_alloc_page .text.arch_free_page .text.arp_constructor
  .text.build_skb .text.copy_msghdr_from_user .text.dequeue_func .text.dev_gro_receive .text.dev_hard_start_xmit
  .text.dql_completed .text.eth_type_trans .text.fdget .text.fget .text.fib_lookup_good_nhc .text.fib_table_lookup
  .text.find .text.follow .text.fq_codel_dequeue .text.fq_codel_enqueue .text.free_pcppages_bulk
  .text.free_unref_page .text.get_page_from_freelist .text.hand_over.* .text.handle_softirqs .text.idle_cpu
  .text.idr_alloc_u32 .text.import_ubuf .text.inet_gro_complete .text.inet_gro_receive .text.inet_lookup_ifaddr_rcu
  .text.inet_recvmsg .text.init_timer_key .text.ip_finish_output2 .text.ip_list_rcv .text.ip_list_rcv_finish.*
  .text.ip_local_out .text.ip_rcv_core.* .text.ip_rcv_finish_core.* .text.ip_route_input_slow
  .text.ip_route_output_key_hash_rcu .text.ip_send_check .text.ip_skb_dst_mtu .text.ipv4_dst_check .text.irq_enter
  .text.kfree .text.kmem_cache_alloc_node_noprof .text.kmem_cache_alloc_noprof .text.kmem_cache_free
  .text.kmem_cache_free.* .text.kmem_cache_free_bulk .text.kmem_cache_size .text.ktime_get .text.leave
  .text.library_blocks_at .text.library_count_judged .text.library_deliver_chunks .text.library_dispatch
  .text.library_give_back_pages .text.library_is_nearly_full .text.library_is_nic .text.library_mark_received
  .text.library_maybe_spinning .text.library_poll .text.library_receive .text.library_submit
  .text.library_tell_of_kept .text.library_unfollow .text.library_wait .text.memchr_inv .text.memcpy
  .text.napi_complete_done .text.napi_consume_skb .text.napi_gro_flush .text.napi_gro_receive
  .text.napi_schedule_prep .text.net_rx_action .text.netdev_core_pick_tx .text.netif_receive_skb_list_internal
  .text.netif_schedule_queue .text.netif_skb_features .text.on_consume .text.page_frag_free .text.poll
  .text.raise_softirq_irqoff .text.raw_copy_from_user .text.raw_copy_to_user .text.raw_local_deliver .text.rb_next
  .text.reach .text.read_clock .text.run .text.sch_direct_xmit .text.select_queue .text.serve
  .text.single_task_running .text.skb_copy_datagram_iter .text.skb_network_protocol .text.skb_release_data
  .text.skb_release_head_state .text.sock_def_readable .text.sock_poll .text.transmit .text.update_curr)
*arch/library/kernel/switch.o(.text)

/* TCP's */
*(.text.__alloc_skb .text.__copy_skb_header .text.__d_alloc .text.__destroy_inode .text.__dev_direct_xmit
  .text.__folio_put .text.__hrtimer_init .text.__import_iovec .text.__inet_dev_addr_type .text.__inet_hash_connect
  .text.__inet_inherit_port .text.__inet_lookup_established .text.__ip_append_data .text.__ip_dev_find
  .text.__ip_finish_output .text.__kfree_skb .text.__lock_sock_fast .text.__mod_timer .text.__napi_schedule
  .text.__pskb_trim_head .text.__schedule_bug .text.__sk_dst_check .text.__sk_free .text.__sk_mem_raise_allocated
  .text.__sk_mem_reclaim .text.__sk_mem_reduce_allocated .text.__sk_mem_schedule .text.__sk_receive_skb
  .text.__skb_zcopy_downgrade_managed .text.__sock_queue_rcv_skb .text.__sock_wfree .text.__sys_recvfrom
  .text.__sys_sendmsg .text.__sys_sendto .text.__tasklet_schedule .text.__tcp_ack_snd_check .text.__tcp_close
  .text.__tcp_ecn_check_ce .text.__tcp_get_metrics.* .text.__tcp_push_pending_frames .text.__tcp_retransmit_skb
  .text.__tcp_select_window .text.__tcp_send_ack.* .text.__tcp_transmit_skb .text.__traceiter_inet_sock_set_state
  .text.__traceiter_kfree_skb .text.__traceiter_net_dev_xmit .text.__traceiter_skb_copy_datagram_iovec
  .text.__usecs_to_jiffies .text.__wake_up_locked_key .text.__wrap___kfree_skb .text.__wrap_kfree
  .text.__wrap_kfree_skb_partial .text.__wrap_lock_sock_nested .text.__wrap_raw_local_deliver
  .text.__wrap_sk_filter_trim_cap .text.__wrap_skb_clone .text.__wrap_skb_gro_receive
  .text.__wrap_tcp_rcv_established .text.__wrap_tcp_rcv_state_process .text.__wrap_tcp_timewait_state_process
  .text._atomic_dec_and_lock .text._find_next_and_bit .text._find_next_bit .text.add_wait_queue .text.advance
  .text.alloc_fd .text.alloc_inode .text.begin.* .text.begin_noting .text.bus_to_subsys .text.call_rcu
  .text.clear_inode .text.close_file .text.csum_tcpudp_nofold .text.d_flags_for_inode .text.data_in
  .text.dctcp_get_info .text.dctcp_update_alpha .text.delete_node .text.dentry_free .text.dentry_unlink_inode
  .text.detach_if_pending .text.do_sock_getsockopt .text.do_tcp_setsockopt .text.dput .text.end .text.enqueue_timer
  .text.fib_validate_source .text.file_f_owner_release .text.fput .text.free_tail_page_prepare
  .text.free_unref_page_commit .text.get_random_u16 .text.get_random_u8 .text.get_unused_fd_flags
  .text.gro_try_pull_from_frag0 .text.hrtimer_active .text.idle_task .text.import_iovec .text.inet_addr_onlink
  .text.inet_bind2_bucket_find .text.inet_create .text.inet_ehashfn .text.inet_lhash2_lookup
  .text.inet_register_protosw .text.inet_send_prepare .text.inet_sendmsg .text.inet_sk_state_store
  .text.inet_sock_destruct .text.inet_twsk_alloc .text.inode_init_always_gfp .text.inode_wait_for_writeback
  .text.iovec_from_user.* .text.ip_build_and_send_pkt .text.ip_local_deliver .text.ip_output
  .text.ip_protocol_deliver_rcu .text.ip_queue_xmit .text.ip_route_output_key_hash .text.ip_route_use_hint
  .text.ip_rt_ioctl .text.ip_sublist_rcv_finish .text.iput .text.ipv4_mtu .text.irq_exit .text.irq_exit_rcu
  .text.jiffies_to_usecs .text.kernel_init_pages .text.kernfs_name_hash .text.kfree_skb_partial .text.kfree_skbmem
  .text.kmalloc_reserve .text.kmem_cache_alloc_lru_noprof .text.ktime_get_resolution_ns .text.ktime_get_seconds
  .text.library_follow .text.library_has_default_qdisc .text.library_is_received .text.library_is_sctp
  .text.library_judge_mptcp .text.library_mark_noted .text.library_mark_outgoing .text.library_nic_interrupt
  .text.library_note_bounded_wait .text.library_note_progress .text.library_number_of .text.library_resume
  .text.library_return_blocks .text.library_stop_spinning .text.library_take_chunk .text.library_tell_of_chunk
  .text.library_unmark_outgoing .text.lock_sock_nested .text.lockref_put_return .text.memset
  .text.minmax_running_min .text.mm_unaccount_pinned_pages .text.mod_timer .text.napi_busy_loop_rcu
  .text.napi_gro_complete.* .text.napi_skb_free_stolen_head .text.netdev_lower_get_first_private_rcu
  .text.netlink_has_listeners .text.new_slab .text.notice .text.on_drop .text.on_transmit .text.on_wake
  .text.page_frag_cache_drain .text.qdisc_peek_dequeued .text.rb_erase .text.rb_first .text.rb_insert_color
  .text.rb_last .text.rcu_process_callbacks .text.release_sock .text.secure_tcp_seq_and_ts_off
  .text.sk_clear_memalloc .text.sk_filter_trim_cap .text.sk_forced_mem_schedule .text.sk_free .text.sk_reset_timer
  .text.sk_stream_kill_queues .text.sk_stream_wait_memory .text.sk_stream_write_space .text.skb_clone
  .text.skb_copy_bits .text.skb_csum_hwoffload_help .text.skb_gro_receive .text.skb_gso_transport_seglen
  .text.skb_gso_validate_network_len .text.skb_page_frag_refill .text.skb_push .text.skb_split
  .text.skb_try_coalesce .text.skb_zerocopy_clone .text.sock_alloc .text.sock_bindtoindex .text.sock_def_wakeup
  .text.sock_edemux .text.sock_rfree .text.tasklet_action_common .text.tcp4_gro_complete .text.tcp4_gro_receive
  .text.tcp_ack .text.tcp_ack_tstamp .text.tcp_ack_update_rtt .text.tcp_check_req .text.tcp_check_space
  .text.tcp_chrono_start .text.tcp_chrono_stop .text.tcp_cong_avoid_ai .text.tcp_conn_request
  .text.tcp_create_openreq_child .text.tcp_current_mss .text.tcp_cwnd_reduction .text.tcp_cwnd_restart
  .text.tcp_data_queue .text.tcp_delack_max .text.tcp_established_options.* .text.tcp_event_data_recv
  .text.tcp_event_new_data_sent .text.tcp_fastretrans_alert.* .text.tcp_fin .text.tcp_fragment_tstamp
  .text.tcp_get_metrics .text.tcp_gro_pull_header .text.tcp_gro_receive .text.tcp_identify_packet_loss
  .text.tcp_in_ack_event .text.tcp_inbound_hash .text.tcp_leave_memory_pressure .text.tcp_make_synack
  .text.tcp_mss_to_mtu .text.tcp_mstamp_refresh .text.tcp_newreno_mark_lost .text.tcp_openreq_init_rwin
  .text.tcp_options_write.* .text.tcp_parse_mss_option .text.tcp_parse_options .text.tcp_plb_check_rehash
  .text.tcp_plb_update_state .text.tcp_poll .text.tcp_push .text.tcp_push_one .text.tcp_queue_rcv
  .text.tcp_rack_advance .text.tcp_rack_detect_loss .text.tcp_rack_mark_lost .text.tcp_rack_reo_timeout
  .text.tcp_rack_update_reo_wnd .text.tcp_rate_check_app_limited .text.tcp_rate_gen .text.tcp_rate_skb_delivered
  .text.tcp_rate_skb_sent .text.tcp_rbtree_insert .text.tcp_rcv_established .text.tcp_rcv_space_adjust
  .text.tcp_rcv_state_process .text.tcp_rearm_rto .text.tcp_rearm_rto.* .text.tcp_recvmsg .text.tcp_release_cb
  .text.tcp_reno_cong_avoid .text.tcp_replace_ts_recent .text.tcp_sacktag_walk .text.tcp_sacktag_write_queue.*
  .text.tcp_schedule_loss_probe .text.tcp_schedule_loss_probe.* .text.tcp_send_ack .text.tcp_send_challenge_ack
  .text.tcp_send_mss .text.tcp_sendmsg .text.tcp_sendmsg_locked .text.tcp_set_ca_state .text.tcp_small_queue_check.*
  .text.tcp_snd_cwnd_set .text.tcp_sndbuf_expand .text.tcp_stream_alloc_skb .text.tcp_stream_memory_free
  .text.tcp_sync_mss .text.tcp_trim_head .text.tcp_try_coalesce .text.tcp_try_rmem_schedule .text.tcp_try_to_open
  .text.tcp_tso_segs .text.tcp_tsq_handler .text.tcp_update_pacing_rate .text.tcp_update_skb_after_send
  .text.tcp_urg .text.tcp_v4_connect .text.tcp_v4_destroy_sock .text.tcp_v4_do_rcv .text.tcp_v4_early_demux
  .text.tcp_v4_fill_cb .text.tcp_v4_init_seq_and_ts_off .text.tcp_v4_rcv .text.tcp_v4_route_req
  .text.tcp_v4_send_check .text.tcp_v4_syn_recv_sock .text.tcp_validate_incoming .text.tcp_wfree
  .text.tcp_wmem_schedule .text.tcp_write_xmit .text.tcp_xmit_recovery .text.tcp_xmit_retransmit_queue.*
  .text.tcpm_addr_hash.* .text.tell .text.timer_reduce .text.timespec64_to_jiffies .text.truncate_inode_pages_final
  .text.validate_xmit_skb.* .text.validate_xmit_skb_list .text.wake_up_var .text.workqueue_softirq_action
  .text.xas_create .text.xas_load .text.xas_start .text.xas_store)

/* Another protocol's */
*(.text.____sys_recvmsg .text.___sys_recvmsg .text.__copy_msghdr .text.__dequeue_entity.* .text.__enqueue_entity.*
  .text.__hrtimer_next_event_base .text.__hrtimer_run_queues.* .text.__kmalloc_node_track_caller_noprof
  .text.__kmem_cache_create_args .text.__rb_insert_augmented .text.__siphash_unaligned .text.__skb_flow_dissect
  .text.__skb_get_hash_net .text.apply_relocate_add .text.arch_cpu_idle .text.blake2s_final .text.bsearch
  .text.bucket_table_alloc.* .text.calc_load_nohz_stop .text.check_preempt_wakeup_fair
  .text.clockevents_program_event .text.cmp_name .text.console_flush_all .text.consume_skb .text.crc32_body
  .text.dequeue_task_fair .text.dev_get_by_index_rcu .text.dl_server_start .text.do_csum .text.do_idle
  .text.dst_release .text.enqueue_hrtimer .text.enqueue_task_fair .text.get_cycles .text.hrtimer_forward
  .text.hrtimer_interrupt .text.hrtimer_start_range_ns .text.hrtimer_try_to_cancel.* .text.ip_rcv
  .text.ip_route_input_noref .text.kmalloc_size_roundup .text.kthread_should_stop .text.ktime_get_update_offsets_now
  .text.layout_symtab .text.move_addr_to_kernel .text.neigh_resolve_output .text.net_tx_action
  .text.netif_receive_skb .text.nr_iowait_cpu .text.parse_args .text.path_openat .text.pcpu_alloc_noprof
  .text.pick_eevdf .text.pick_next_task_fair .text.pick_task_fair .text.place_entity.* .text.put_prev_task_fair
  .text.put_prev_task_idle .text.rcu_qs .text.resolve_symbol .text.sched_clock .text.sched_clock_cpu
  .text.set_next_task_fair .text.simple_copy_to_iter .text.sk_skb_reason_drop .text.strcmp .text.strncpy
  .text.sum_of .text.test_shash_vec_cfg .text.tick_irq_enter .text.tick_nohz_idle_enter .text.tick_nohz_stop_idle.*
  .text.tick_program_event .text.timekeeping_advance .text.timerqueue_add .text.timerqueue_del .text.try_to_wake_up
  .text.vruntime_eligible .text.wake_up_process .text.wakeup_preempt)

/* Opening and closing sockets, timers, and tasks */
*(.text.____fput .text.__attach_mnt .text.__d_instantiate .text.__dentry_kill .text.__devinet_sysctl_register
  .text.__fput .text.__fput_sync .text.__fs_parse .text.__get_fs_type .text.__inet_accept
  .text.__inet_bhash2_update_saddr .text.__inet_csk_reqsk_queue_drop .text.__inet_lookup_listener
  .text.__inet_stream_connect .text.__inet_twsk_schedule .text.__init_rwsem .text.__init_waitqueue_head
  .text.__ipv6_dev_mc_inc .text.__linkwatch_run_queue .text.__list_lru_init .text.__lookup_mnt .text.__mutex_init
  .text.__neigh_create .text.__netif_receive_skb_one_core .text.__netif_schedule .text.__nla_validate_parse
  .text.__percpu_init_rwsem .text.__platform_driver_register .text.__radix_tree_lookup
  .text.__register_chrdev_region .text.__release_sock .text.__reqsk_free .text.__rtnl_unlock .text.__run_timers
  .text.__scm_destroy .text.__se_sys_accept4 .text.__se_sys_close .text.__se_sys_connect .text.__se_sys_recvfrom
  .text.__se_sys_recvmsg .text.__se_sys_sendmsg .text.__se_sys_setsockopt .text.__se_sys_socket .text.__sk_destruct
  .text.__smpboot_create_thread .text.__sock_create .text.__sys_accept4 .text.__sys_connect .text.__sys_recvmsg
  .text.__sys_sendmmsg .text.__sys_setsockopt .text.__sys_socket .text.__tcp_cleanup_rbuf .text.__tcp_read_sock
  .text.__tcp_send_ack .text.__tcpv4_gso_segment_csum .text.__timer_delete_sync .text.__wake_up .text.__wake_up_sync
  .text.__wake_up_sync_key .text.__wrap___kmalloc_noprof .text.__wrap___skb_gso_segment
  .text.__wrap_inet_frag_queue_insert .text.__wrap_sk_page_frag_refill .text.__wrap_skb_attempt_defer_free
  .text.__wrap_skb_try_coalesce .text.__xa_alloc_cyclic .text.__xa_store .text.__xas_nomem .text.__xdp_rxq_info_reg
  .text._atomic_dec_and_lock_irqsave .text._copy_to_user .text._find_next_zero_bit .text.account_system_time
  .text.add_device_randomness .text.add_sysfs_param .text.addr_same .text.alloc_empty_file .text.alloc_file_pseudo
  .text.alloc_mnt_ns .text.alloc_pid .text.alloc_ucounts .text.alloc_unbound_pwq .text.alloc_vfsmnt
  .text.alloc_workqueue .text.apply_wqattrs_cleanup.* .text.apply_wqattrs_prepare .text.arp_hash
  .text.async_synchronize_full .text.attach_rules .text.bus_get_dev_root .text.calc_wheel_index
  .text.call_fib4_notifiers .text.check_class_changed .text.class_to_subsys .text.close_fd .text.cpu_startup_entry
  .text.create_worker .text.crypto_ahash_final .text.crypto_alloc_tfm_node .text.crypto_destroy_tfm
  .text.crypto_shash_setkey .text.csum_partial .text.ctrl_build_family_msg .text.d_alloc_pseudo .text.d_instantiate
  .text.d_make_root .text.d_set_d_op .text.dctcp_cwnd_event .text.dctcp_init .text.dctcp_ssthresh .text.dctcp_state
  .text.delayed_put_pid .text.destroy_inode .text.dev_add_pack .text.dev_addr_init .text.dev_get_by_napi_id
  .text.dev_get_stats .text.dev_prep_valid_name.* .text.dev_qdisc_enqueue .text.dev_uevent .text.device_create_file
  .text.do_accept .text.do_sock_setsockopt .text.do_softirq .text.dql_init .text.drain_pages_zone.*
  .text.drop_sysctl_table .text.dst_alloc .text.enqueue .text.enqueue_dl_entity .text.errseq_sample .text.eth_header
  .text.eth_header_cache .text.evict .text.exit_signals .text.expand_files .text.fd_install .text.fib6_add
  .text.fib6_update_sernum_upto_root .text.fib_create_info .text.fib_del_ifaddr .text.fib_insert_alias.*
  .text.fib_metrics_match .text.fib_result_prefsrc .text.fib_select_path .text.fib_trie_table .text.file_close_fd
  .text.file_close_fd_locked .text.file_init_path .text.find_exception .text.flow_indr_dev_setup_offload
  .text.flush_delayed_fput .text.fq_codel_bind .text.fq_codel_init .text.genl_op_from_small .text.get_next_ino
  .text.get_random_u32 .text.getname_flags .text.getname_kernel .text.hash_walk_new_entry .text.hrtimer_cancel
  .text.hrtimer_init .text.hrtimer_init_sleeper .text.hrtimer_try_to_cancel .text.igmp_group_added
  .text.igmp_netdev_event .text.inet6_create .text.inet6_fill_ifla6_attrs .text.inet_accept .text.inet_add_offload
  .text.inet_addr_type_dev_table .text.inet_alloc_ifa .text.inet_bhash2_update_saddr .text.inet_bind2_bucket_create
  .text.inet_csk_accept .text.inet_csk_clear_xmit_timers .text.inet_csk_clone_lock .text.inet_csk_complete_hashdance
  .text.inet_csk_destroy_sock .text.inet_csk_init_xmit_timers .text.inet_csk_reset_keepalive_timer
  .text.inet_csk_route_child_sock .text.inet_ctl_sock_create .text.inet_ehash_insert .text.inet_ehash_nolisten
  .text.inet_hash_connect .text.inet_put_port .text.inet_release .text.inet_sk_get_local_port_range
  .text.inet_sk_rebuild_header .text.inet_sk_rx_dst_set .text.inet_sk_set_state .text.inet_stream_connect
  .text.inet_twsk_hashdance_schedule .text.inet_unhash .text.inetdev_event .text.info_print_prefix
  .text.init_rescuer .text.inode_lru_isolate .text.inode_permission .text.iov_iter_kvec .text.iov_iter_restore
  .text.ip6_route_info_create .text.ip6addrlbl_add .text.ip_check_mc_rcu .text.ip_mc_drop_socket
  .text.ip_route_output_flow .text.ipv4_default_advmss .text.ipv6_add_addr .text.ipv6_dev_mc_inc .text.is_in
  .text.kern_mount .text.kernfs_activate_one .text.kernfs_remove_by_name_ns .text.kick_pool .text.kill_fasync
  .text.klist_add_tail .text.kmem_cache_alloc_bulk_noprof .text.kobject_add_internal .text.kobject_get .text.kthread
  .text.kthreadd .text.ktime_get_with_offset .text.library_forget_if_chunk .text.library_note_closing
  .text.lockref_get_not_dead .text.lockref_mark_dead .text.lookup_constant .text.memmove
  .text.min_vruntime_cb_rotate .text.mnt_drop_write .text.mnt_want_write .text.mntget .text.mntput
  .text.mntput_no_expire .text.move_linked_works .text.mptcp_diag_subflow_init .text.napi_kthread_create
  .text.napi_skb_cache_get .text.neigh_flush_dev.* .text.neigh_hash_alloc .text.neigh_managed_work
  .text.neigh_parms_alloc .text.neigh_sysctl_register .text.neigh_table_init .text.netdev_genl_netdevice_event
  .text.netdev_get_by_index .text.netlink_broadcast .text.netlink_insert .text.new_inode_pseudo .text.next_arg
  .text.node_tag_clear .text.on_data_ready .text.on_state .text.pcpu_block_refresh_hint
  .text.pcpu_block_update_hint_alloc .text.pcpu_init_md_blocks .text.pcpu_next_fit_region.* .text.pde_subdir_find
  .text.pick_task_idle .text.pid_vnr .text.posix_cputimers_group_init .text.prepare_creds .text.prepare_keybuf
  .text.prepare_kswapd_sleep .text.printk_get_next_message .text.proc_dointvec_minmax .text.proc_symlink
  .text.proc_sys_compare .text.proc_sys_make_inode .text.process_one_work .text.proto_register
  .text.pskb_expand_head .text.put_dec_trunc8 .text.put_pid .text.put_unused_fd .text.qdisc_alloc
  .text.qdisc_cap_skb_tx_queue .text.qdisc_create_dflt .text.qdisc_hash_add .text.raw_notifier_call_chain
  .text.rb_prev .text.reciprocal_value .text.record_print_text .text.register_filesystem
  .text.register_pernet_subsys .text.remove_files .text.remove_wait_queue .text.rt6_fill_node.* .text.rtnl_is_locked
  .text.rtnl_register_internal .text.run_posix_cpu_timers .text.run_timer_softirq .text.rx_queue_namespace
  .text.sched_fork .text.secure_ipv4_port_ephemeral .text.set_cpu_online .text.set_load_weight
  .text.set_pageblock_migratetype .text.sget_fc .text.siphash_1u64 .text.siphash_2u64 .text.siphash_3u32
  .text.sk_alloc .text.sk_clone_lock .text.sk_destruct .text.sk_page_frag_refill .text.sk_prot_alloc.*
  .text.sk_setup_caps .text.sk_stop_timer .text.sk_stream_wait_close .text.skb_attempt_defer_free .text.skb_condense
  .text.skb_flow_dissector_init .text.skb_headers_offset_update .text.skb_put .text.skb_queue_purge_reason
  .text.skb_rbtree_purge .text.skb_shift .text.smpboot_thread_fn .text.sock_alloc_file .text.sock_alloc_inode
  .text.sock_close .text.sock_common_setsockopt .text.sock_def_write_space .text.sock_diag_register
  .text.sock_do_ioctl.* .text.sock_from_file .text.sock_init_data .text.sock_init_data_uid .text.sock_ioctl
  .text.sock_omalloc .text.sock_register .text.sockfs_init_fs_context .text.sockopt_lock_sock
  .text.sockopt_release_sock .text.stream_open .text.strlen .text.strnstr .text.subsys_register.*
  .text.sysfs_slab_alias .text.task_work_add .text.task_work_run .text.tasklet_action .text.tasklet_clear_sched
  .text.tcp_assign_congestion_control .text.tcp_ca_find_key .text.tcp_ca_openreq_child .text.tcp_check_oom
  .text.tcp_child_process .text.tcp_cleanup_congestion_control .text.tcp_cleanup_rbuf .text.tcp_cleanup_ulp
  .text.tcp_clear_retrans .text.tcp_close .text.tcp_connect .text.tcp_data_ready .text.tcp_delack_timer
  .text.tcp_disconnect .text.tcp_done .text.tcp_fastopen_active_disable_ofo_check .text.tcp_fastopen_ctx_destroy
  .text.tcp_fastopen_defer_connect .text.tcp_fastopen_destroy_cipher .text.tcp_finish_connect .text.tcp_fragment
  .text.tcp_free_fastopen_req .text.tcp_gro_complete .text.tcp_grow_window .text.tcp_init_congestion_control
  .text.tcp_init_metrics .text.tcp_init_sock .text.tcp_init_transfer .text.tcp_init_xmit_timers
  .text.tcp_initialize_rcv_mss .text.tcp_measure_rcv_mss .text.tcp_metrics_nl_cmd_get .text.tcp_mtup_init
  .text.tcp_pace_kick .text.tcp_process_tlp_ack .text.tcp_remove_empty_skb .text.tcp_sack_compress_send_ack
  .text.tcp_sack_compress_send_ack.* .text.tcp_select_initial_window .text.tcp_send_delayed_ack .text.tcp_send_fin
  .text.tcp_sendmsg_fastopen .text.tcp_set_state .text.tcp_set_ulp .text.tcp_setsockopt .text.tcp_shifted_skb
  .text.tcp_skb_entail .text.tcp_slow_start .text.tcp_synack_rtt_meas .text.tcp_tasklet_func .text.tcp_time_wait
  .text.tcp_try_undo_recovery .text.tcp_tsq_write.* .text.tcp_update_metrics .text.tcp_v4_conn_request
  .text.tcp_v4_init_sock .text.tcp_v4_reqsk_destructor .text.tcp_write_queue_purge .text.tcp_write_timer
  .text.tcpm_suck_dst .text.test_ahash_vec_cfg .text.tick_nohz_handler .text.tick_nohz_idle_got_tick
  .text.timer_delete .text.timer_delete_sync .text.topology_add_dev .text.tracepoint_probe_register
  .text.truncate_inode_pages_range .text.truncate_setsize .text.try_enable_preferred_console
  .text.unbound_wq_update_pwq.* .text.up_write .text.update_curr_dl_se .text.update_process_times
  .text.update_socket_protocol .text.vfs_parse_fs_param .text.vprintk .text.vprintk_store .text.wake_up_new_task
  .text.walk_component .text.workqueue_set_min_active .text.writeback_single_inode .text.xa_destroy .text.xa_erase
  .text.xa_load .text.xa_store .text.xas_clear_mark .text.xas_destroy .text.xas_find_marked .text.xas_init_marks
  .text.xas_set_mark)
