# SPDX-License-Identifier: GPL-2.0-only
ccflags-y += -Werror
obj-y += descriptors.o helpers.o irq_work.o jit.o mappings.o rings.o xdp.o
CFLAGS_jit.o += -I$(src)/x86 -I$(srctree)/arch/x86
