# SPDX-License-Identifier: GPL-2.0-only
# Position-independent, so that one process can hold many kernels. No vector registers: they are the programs'.
KBUILD_CFLAGS += -m64 -march=x86-64-v3 -mgeneral-regs-only -fcf-protection=none
# For gdb. A module has its debug information instead, which takes no memory of a host.
KBUILD_CFLAGS_KERNEL += -fasynchronous-unwind-tables
# For kernel/hot_text.lds and hot_data.lds.
KBUILD_CFLAGS_KERNEL += -ffunction-sections -fdata-sections
KBUILD_CFLAGS_MODULE += -fno-asynchronous-unwind-tables
KBUILD_CFLAGS += -fPIE -include $(srctree)/include/linux/hidden.h
KBUILD_CFLAGS += -include $(srctree)/arch/library/include/asm/instructions.h
# Each function of a module calls mcount once it has its frame: see kernel/switch.S.
KBUILD_CFLAGS_MODULE += -pg
KBUILD_CFLAGS += -mmemset-strategy=unrolled_loop:256:noalign,libcall:-1:noalign
KBUILD_CFLAGS += -mmemcpy-strategy=unrolled_loop:256:noalign,libcall:-1:noalign
# A user's module chooses its clock and its assembly by these. Linux's own code would take the port for a PC.
ifdef KBUILD_EXTMOD
KBUILD_CPPFLAGS += -DCONFIG_X86 -DCONFIG_X86_64
endif
ifdef CONFIG_LIBRARY_COUNTED
KBUILD_CFLAGS += -ffixed-r11 -wrapper sh,$(srctree)/arch/library/counting.sh
LDFLAGS_vmlinux += --wrap=schedule
else
LDFLAGS_vmlinux += --wrap=sk_page_frag_refill --wrap=mptcp_token_new_request --wrap=mptcp_token_new_connect
endif
LDFLAGS_vmlinux += -pie --no-dynamic-linker -z notext -z norelro -z max-page-size=4096
LDFLAGS_vmlinux += --wrap=kernel_execve --wrap=__request_module --wrap=alloc_large_system_hash
LDFLAGS_vmlinux += --wrap=sock_wake_async --wrap=sk_send_sigurg
LDFLAGS_vmlinux += --wrap=skb_gro_receive --wrap=inet_frag_queue_insert --wrap=inet_frag_kill
LDFLAGS_vmlinux += --wrap=inet_frag_reasm_finish --wrap=raw_local_deliver --wrap=sk_filter_trim_cap
LDFLAGS_vmlinux += --wrap=raw6_local_deliver --wrap=tcp_plb_check_rehash
LDFLAGS_vmlinux += --wrap=__kfree_skb --wrap=kfree_skb_partial --wrap=skb_attempt_defer_free
LDFLAGS_vmlinux += --wrap=__skb_gso_segment --wrap=__dev_queue_xmit --wrap=skb_try_coalesce --wrap=skb_clone
LDFLAGS_vmlinux += --wrap=tcp_timewait_state_process --wrap=tcp_rcv_established --wrap=tcp_rcv_state_process
LDFLAGS_vmlinux += --wrap=tcp_try_fastopen --wrap=mptcp_subflow_data_available --wrap=lock_sock_nested --wrap=skb_copy
LDFLAGS_vmlinux += --wrap=__kmalloc_noprof --wrap=krealloc_noprof --wrap=ksize --wrap=kfree
LDFLAGS_vmlinux += --wrap=vmalloc_user_noprof --wrap=vmalloc_32_user_noprof
ifdef CONFIG_IP_SCTP
LDFLAGS_vmlinux += --wrap=__ip_queue_xmit --wrap=iptunnel_xmit
endif
ifdef CONFIG_LIBRARY_BPF
# Only the types are wanted of its debug information.
KBUILD_CFLAGS_KERNEL += -fno-var-tracking-assignments
LDFLAGS_vmlinux += --wrap=fdget --wrap=fdget_pos --wrap=sockfd_lookup --wrap=bpf_base_func_proto
LDFLAGS_vmlinux += --wrap=remap_vmalloc_range --wrap=pin_user_pages --wrap=unpin_user_pages_dirty_lock
LDFLAGS_vmlinux += --wrap=vmap --wrap=vunmap --wrap=__dev_direct_xmit
endif
