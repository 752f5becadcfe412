# Epochs join by content, and are audited before their commit

## The problem

- An epoch that is run again keeps its name, so that its successors still refer to it. If the two attempts differed, a rebuilt folder could
  join one attempt's epochs to the other's successors, and `verify` passed the result. The [first fix](bugs/rerun-epoch-splices-with-old-successors.md) compared
  the attempts, and so needed both whole.
- The audit ran after the commit. One flipped bit then made a bad epoch history, and a right replay counted as the one that differs.
  A flipped source in a drop or a trace record got as far as the tables, and ended every `resume` with `vector::_M_range_check`.

## The design

Both are one question: does this epoch start where the last one ended? A *seam* is the time, a hash of all hosts' totals, a hash of what is on
each link, and the number of drops so far. All are sums modulo 2^64, so each worker adds up its own share, and neither placement nor epochs matter.
An epoch's records also give the wires and the drops at its start. If those are not the last seam's, the audit has failed. A manifest stores both seams.

| Where to audit | Verdict |
|---|---|
| Unpack and merge the segments on the coordinator before the commit | Not built. It puts the unpacking before each commit and each move, and holds up to six epochs unpacked. A `resume` would have to read the whole history for the running totals first. |
| Beside the keepers' round trip | Wrong. A keeper's manifest and the workers' segments are enough for a `resume` to take the epoch. |
| Sums from the workers | Chosen. A worker makes one pass over its records, in the job that packs them. The coordinator adds 48 bytes for each partition, and there is no further sync or message. |

The price: a failed audit no longer names the link. The audit of the stored segments still does, but only sees what has passed the sums.

## What goes on after a failed audit

A flipped bit may lie unseen until after a checkpoint. So the run tries the newest checkpoint, then an earlier one, then time zero, and then fails by name.
A bug of Slowlight's thus costs one replay from time zero before it is reported. Giving up sooner would leave a run that no `resume` could finish.

The first version counted a failure as passed once the commits had reached its epoch's end. The simulation found that this holds at once
for an epoch that fails in a replay: 2 of 300 schedules never ended.

## Smaller choices

- A lost epoch that is run again may differ from what its manifest says, as before: the rerun is then the only attempt, and its sound successors are compared.
  But it may come out in only one way, since a later recovery may restore a checkpoint of the first rerun.
- The top bit of a manifest's epoch number says that seams follow. Manifests lie inside other records, so trailing bytes could not tell, and an old one must encode as it did, since that is its identity.
- An earlier model's manifests have no seams. An unfinished history of such a model is run again from time zero anyway. A complete one, if it is rebuilt across an epoch that was run again, loses its last epoch, and so is too.
- The hosts' part of a starting seam is the coordinator's word, not the workers': a restored worker does not know its totals until its first epoch ends. A checkpoint counts only if a manifest of the same chain lists it.

## Tests

In 4,000 schedules with differing reruns and lost copies, 464 joints were refused, 1,676 runs completed, and none was spliced.
In 4,000 with flipped bits or a planted bug, 7,140 audits failed, and no such epoch was committed. `test_flipped_bits.py` does both to real processes.
