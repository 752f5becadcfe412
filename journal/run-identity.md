# A run's identity, and a resume that destroys nothing

**Problem.** Three commands each guessed whether two runs were the same. `sweep` compared the text of `experiment.yaml`, `report` its
keys, and `resume` the last name of a path. So a changed flow file, CDF, script, library or wrapped program was pooled as
another seed; a program rebuilt during a sweep gave `old, old, new, new`; a renamed project was refused; and `resume` replaced
114 finished flows at a load of 0.1 with 802 at 0.7 from another experiment.

## What the identity covers

| Option | Verdict |
|---|---|
| The YAML text and the programs' hashes, as before | Misses every file that is not a program, and changes when the folder moves |
| All pins | The launch pins listings and `ld.so.cache` just in case, and the way to the folder. Saving a note would refuse a sweep |
| **The resolved settings, and the pins that guests asked for** | Chosen |

The settings are hashed in their binary form, which already holds what topology, size and flow files gave, and does not tell
`1s` from `1000ms`. A pin had no room for an "asked" flag, since committed records keep their layout. But workers ask the
coordinator for every pin, so one that the launch made is simply committed again when a guest first asks for it.

Guests name files from `/experiment`, which moves with the project. They learn a real place only from a program that was found by
name, and by going up with `..`. Those paths are named relative to the program or the folder. The cost that remains is
real: Python lists its script's folder, so a new file there is a new input. We kept that, as `cat *.csv` does the same.

Seeds may read different files, so equal hashes cannot be the test for pooling. Two runs are pooled if their settings and model
are equal and no file that both read differs. `identity.json` keeps the parts, so this works without `committed/`.

## Pinning once for a sweep

Sharing pins among runs would be wrong: what a guest may see depends on its run's arguments and `show`. So the sweep shares the
layer below, the machine's files as first seen, and each run applies its own rules to that. The experiment's readers ask their
questions through one class, whose answers a sweep keeps on disk and a run stores. That also lets a copied folder be read
again with `--set`. A sweep now loads a combination when it needs it, and holds none.

## Damaged epochs

`resume` used to delete all that followed a damaged epoch, and only then found that it could not run. Each manifest names the
last by checksum, and an epoch that is run again on other workers has other bytes, so it cannot just be put back.

| Option | Verdict |
|---|---|
| Move the later epochs aside, and commit a new chain | After a kill, a good copy of the one damaged file no longer mends the folder |
| Rewrite the later manifests' links | Changes sound files, in many steps |
| **New segments beside the old, and one record that puts them all in place** | Chosen. A replacement keeps the identity of the manifest that it stands for |

The record is written only when the whole history has been replayed and every sound epoch has matched. A lost manifest gets a
stand-in that ends where the next epoch starts. The tables are left alone until the history covers all that they show.
The tests mend all 1,024 patterns of damage to five epochs, cut the simulated disk's power at each step, and kill the real
command at each rename, removal and flush.

## Folders of model 1

Whether the old model would have gone on as today's does cannot be known, and a list of "changes that affect this experiment"
would be a guess. What can be known is whether today's model, from time zero, reproduces every committed epoch. If it does, we keep
*its* records, by the mechanism above. The result is then one model's throughout, also in records that the digest does not cover.
Old checkpoints are never restored.

The old experiment is read from its stored binary form, by a frozen list of fields. Parsing its YAML again would fail twice over:
model 1 did not keep flow files, and today's readers refuse some that it took.

**Wrong guesses.** We first compared only the sound epochs of an old folder. A test damaged the only epoch of one: nothing was left to
differ, and its results were replaced by today's. Any damage now refuses. We also gave a replacement the wall time of its
replay, which is not paced, and `verify` rightly said that the epoch had beaten its target.

## Flushing our own files

`syncfs` made each exit wait for other users' writes. Flushing 4,096 folders of one 12 kB file each, in a small C program on a
32-core machine that was busy with other work, three trials:

| | Seconds |
|---|---|
| One `fsync` after another | 6.4, 8.0, 10.3 |
| **From 32 threads** | 0.45, 0.61, 0.53 |
| The same, after starting every file's write-back | 0.41, 0.77, 0.69 |

## Running a folder again, in full

An experiment file in an output folder is run from the copies in its `committed/`: on any machine, by any user who can read
them, and whatever has become of the originals. `--set` and `sweep` work on it too. Only a file that the first run never
asked for comes from this machine, with a warning unless it is installed software. If it is gone, the run aborts and names it,
as do its `resume` and the runs of its own folder.
A copy may be read by whoever could read its original, counting the folders above both, less the umask. For a kernel or a module
the original is its source. The results hold the settings, so the folder of a run, a sweep or a replay is closed to whoever could not read the
experiment's file, and a report to whoever could not read its runs. To share one, open it with `chmod`.

A folder that has lost any of its record is refused. To use today's files, copy `experiment.yaml` out of the folder. A program that differs from its `program_hashes` then gets a warning.
