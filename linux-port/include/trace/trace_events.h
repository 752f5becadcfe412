/* SPDX-License-Identifier: GPL-2.0-only */
/* Hides Linux's header of this name, which needs the tracer. So a tracepoint is only a hook, for kernel/drops.c. */
