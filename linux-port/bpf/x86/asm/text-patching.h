/* SPDX-License-Identifier: GPL-2.0-only */
/* What is needed of x86's header is in ../../jit.c. */
