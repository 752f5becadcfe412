// SPDX-License-Identifier: GPL-2.0-only
/* Those that Linux uses whenever it has tracepoints, but defines only with the tracer. */
#define CREATE_TRACE_POINTS
#include <trace.h>
