// SPDX-License-Identifier: GPL-2.0-only
/*
 * MPTCP's table of tokens. MPTCP falls back to TCP when a bucket is full, so the table has the size that 16 GB of
 * memory give it. That is a tenth of an idle host, so it seems to have one bucket until the first token comes.
 */
#include <linux/memblock.h>
#include <linux/list_nulls.h>
#include <linux/string.h>
#include "library.h"

#define BUCKETS SZ_16K
/* A counted kernel would charge its first connection for filling the table. */
#define IS_LAZY (!IS_ENABLED(CONFIG_LIBRARY_COUNTED))

WRAPPED(alloc_large_system_hash);

static unsigned long *table, bucket_words;
static unsigned int *table_mask;

void *__init __wrap_alloc_large_system_hash(const char *name, unsigned long bucket_bytes, unsigned long entries,
					    int scale, int flags, unsigned int *shift, unsigned int *mask,
					    unsigned long least, unsigned long most)
{
	if (strcmp(name, "MPTCP token"))
		return __real_alloc_large_system_hash(name, bucket_bytes, entries, scale, flags, shift, mask, least,
						      most);
	table = __real_alloc_large_system_hash(name, bucket_bytes, BUCKETS, scale, flags & ~HASH_ZERO, shift, mask,
					       least, most);
	bucket_words = bucket_bytes / sizeof(*table);
	table_mask = mask;
	if (IS_LAZY)
		*mask = 0;
	return memset(table, 0, (*mask + 1) * bucket_bytes);
}

#if defined(CONFIG_MPTCP) && !defined(CONFIG_LIBRARY_COUNTED)
/* Empty buckets differ only in the markers that end their lists. */
static void fill_table(void)
{
	if (likely(*table_mask))
		return;
	for (unsigned long bucket = 1; bucket < BUCKETS; bucket++)
		for (unsigned long i = 0; i < bucket_words; i++)
			table[bucket * bucket_words + i] =
				table[i] == NULLS_MARKER(0) ? NULLS_MARKER(bucket) : table[i];
	*table_mask = BUCKETS - 1;
}

struct request_sock;
int mptcp_token_new_request(struct request_sock *request);
int mptcp_token_new_connect(struct sock *sk);
WRAPPED(mptcp_token_new_request);
WRAPPED(mptcp_token_new_connect);

int __wrap_mptcp_token_new_request(struct request_sock *request)
{
	fill_table();
	return __real_mptcp_token_new_request(request);
}

int __wrap_mptcp_token_new_connect(struct sock *sk)
{
	fill_table();
	return __real_mptcp_token_new_connect(sk);
}
#endif
