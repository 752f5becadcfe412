# SPDX-License-Identifier: GPL-2.0-only
ccflags-y += -Werror
extra-y += vmlinux.lds
obj-y += calls.o console.o cpu.o drops.o instructions.o memory.o module.o nic.o setup.o string.o switch.o tasks.o time.o
obj-y += arrivals.o closed_drops.o plb.o qdisc_limits.o tcp_data.o tokens.o tracepoints.o unqueued.o unsent.o
obj-y += vmalloc.o
ifndef CONFIG_LIBRARY_COUNTED
obj-y += payloads.o
endif
obj-$(subst m,y,$(CONFIG_IP_SCTP)) += sctp_data.o sctp_drops.o sctp_sources.o
CFLAGS_tracepoints.o += -I$(srctree)/drivers/base
