# Small records, and a quick `verify`

## The problem

The whole run of 65,536 hosts on 64 workers stored 15 GB of segments, and `verify` took 38 s on eight cores. We blamed its 381 million drops.

That guess was wrong. We took cuts of the reference on 4 and on 16 workers, packed each kind of record by itself, and scaled the bytes to the whole run.

| Kind | Bytes each, before | After | In the whole run, GB (scaled) |
|---|---|---|---|
| A link in an epoch, with 4 workers | 33.5 | 19.6 | |
| The same with 16 | 51.9 | 22.9 | 10.1, now at most 2.7 |
| A drop | 8.0 | 2.8 | 3.1, now 1.1 |
| A traced event | 12.5 | 6.0 | 0.4, now 0.2 |
| A finished flow | 6.4 | 3.2 | 0.3, now 0.2 |
| Its row in a host's file | 8.1 | 8.1 | 0.4 |
| A host in an epoch, with its measurements | 35 | 33 | 0.6 |

The scaled sizes add up to 14.9 GB, so they explain the run. **Two thirds were links.** Each port of a split core lies with the pod that it leads to, so a link into a core has
a far end in every partition, and each stored its own share of the checksum. That is 65,536 × 63 random words in an epoch, which no coding shrinks.

## The far ends' checksums

| Option | |
|---|---|
| Columns alone | The shares stay 8 bytes each, and the run about 12 GB by that table. |
| The coordinator joins the segments before it stores them | Manifests, keepers and the standby all name a worker's own bytes. The network and the workers' disks gain nothing. |
| Workers add the shares up among themselves | One more exchange at each epoch's end. |
| Shorter checksums | A weaker audit, and other tables. |
| Store sums of the shares (taken) | See below. |

Nobody reads a share, only their sum for a link, and that sum is known beforehand: it is what was sent, less what is on the wire. So the far ends need only prove it.
A segment has two words in place of all its received checksums: their sum, each times an odd hash of its link, and the same times the link's number. The audit works out what the senders imply, and compares.

- An error on one link always shows, since the factor is odd. The second word over the first names the link.
- Errors on several cancel once in 2^64, which is also how often one hides in a checksum. They are refused without a name.
- Counts are still stored for every share, at about half a byte, so a lost packet is found link by link as before.
- `links.csv.zst` is the same to the byte. But its received checksums are now inferred, so "both ends agree" would have become true by construction.
  The first word therefore stands before the compressed part, where `verify` adds it up and holds the table to it. It cannot do so for a run that also has epochs of model 14 or earlier.

## Columns

A drop refers back to the last one of its source and place, and stores only the steps of its time and sequence. A traced event refers to its packet's last.
Each column is divided by its common divisor, which is 40 ps for times at 100 Gb/s, and each of its byte planes is a frame with its own code. We did not try sorting drops by source:
the estimate was the same size, and the coordinator would have had to sort them back.

Ten epochs of 16 workers, in three alternating runs on one busy core:

| | Before | After |
|---|---|---|
| Size | 30.2 MB | 13.5 MB |
| Packing, on the workers | 0.42 to 0.43 s | 0.32 s |
| Unpacking | 0.19 to 0.20 s | 0.16 s |
| Joining, now by a table of all links | 0.27 to 0.29 s | 0.19 to 0.20 s |

On 64 machines, the first 20 ms of the whole run stored 0.63 to 0.76 GB in 23 to 33 epochs. What is left is mostly the senders' checksums, which follow the number of epochs, and the drops' times.

## The rest of the folder

Those 20 ms also wrote 1.45 GB of `drops.csv.zst`, 0.6 of `flows.csv` and 1.1 of `hosts/`, most of that in part-filled blocks. So the drop log is now the largest thing in a folder, at 20 bytes a row against 13 for 4,096 hosts.
Its format is the users', and rebuilding an earlier release's folder must give the same bytes, so we left it.

## `verify`

It was bound by its CPU, and then by its one thread that follows the trace, which also hashed and counted every drop.

| Change | Gain, on 20 ms of the reference with 4.6 million drops |
|---|---|
| Rows cut 64 bytes at a time, numbers read eight digits at a time, names in a flat table, lasting threads that reuse their memory | 2.3 s of CPU to 1.9 |
| Those inlined, rows parsed in place, and the sample counted by blocks, which spares one of two products | 2.3 to 1.6, each against the old one beside it |
| The drops hashed and counted in order by the threads that parse them, and the usual ones passed over | The trace's thread: 0.21 s to 0.13 |
| Four readers a core for small files, and programs' counters side by side | 16,384 hosts with a cold cache, with the first two: 2.1 to 2.6 s, now 1.0 to 1.3 |
| Segments side by side, 128 kB at a time | Not timed alone. No epoch is held in memory. |

Before the third, with a cold cache on three busy cores, the same folder took 0.63 to 0.82 s, against 1.16 to 1.42. We expected more of the first change. At `-O2` the compiler had inlined little of it.

What stands in the way of more: Zstandard takes a sixth of the CPU, and cutting and parsing the drops a fifth. `flows.csv` is still read once each for the epochs and for the incasts, but those two passes are 2% of it.

`TableReader::next` was flattened when all of that was timed, and is no longer. With the formatter inlined, its build under AddressSanitizer had not ended after 35 minutes. What that costs `verify` is not measured.
