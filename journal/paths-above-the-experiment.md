# Paths above the experiment: always the deep name

## The problem

Shells and Python take `..` out of a path's text, so from `/experiment` every way up ended at the root. Two mechanisms made up for that: names in the root
that stood for whichever place above might be meant, and a deep name for the working folder, chosen by the look of `show` and of the arguments. Three wrong
answers were left: [a stale file](bugs/own-folder-from-above-is-stale.md), [the system's `/lib`](bugs/home-up-meets-system-folder.md) and
[a path that should fail](bugs/wrong-way-up-is-found.md).

## The rule

- `pwd` and `$HOME` are always the deep name.
- Its levels are read-only folders of their own, which show the real ones. The way back down by real names leads to the working folder.
- The experiment's real path leads to a read-only folder, in which a name that the host has changed leads to the changed file.
- Where the experiment offers `../NAME`, [what the host has in writing](bugs/upward-search-stops-a-sound-run.md) decides what `/NAME` means.

## Options

None of the others was built in full; 869c9a8 is the exception.

| Option | Why not |
|---|---|
| The real path as another name of the working folder (869c9a8) | It [broke five things](bugs/copied-sweep-mixes-absolute-input.md), which now have tests. |
| Levels as other names of the real folders' nodes, as before | `cd ..; echo x >exp/result` wrote into the real folder, which fails, or under `/tmp` is lost. `cd -P ..; pwd` told where the project lies. Every `realpath` would pin all folders above, and change how the identity names absolute paths. |
| Stopping the run where the real path meets a changed file | A listing is stale too, and Python lists the folder of an editable package, so any host that had written a result would stop. Giving the changed file is as short, and is what Linux does. It makes the folder's place a part of the identity, so that a copied sweep is refused. |
| `/NAME` always as a name for a shown `../NAME` | It was built, for `cd /experiment/../traces`. But `cd /traces` is the same call, and natively fails. |

## What it costs

- Every program prints another working folder.
- A write above the experiment always fails. Under `/tmp` it used to succeed, and be thrown away.
- A program that searches upwards now looks into the real folders above, as natively, so its identity has one miss for each.
- `/experiment/../lib`, once shortened, is the machine's `/lib`. The loader never changes its folder, so entering such a name stops the run if the neighbour is shown,
  and draws the usual warning if it is not. Stopping at a miss too was built, and refused a correct program: `cmp hosts /lib/hosts` must miss, as natively. So a miss is only named.
- `cd /traces` and `cd /experiment/../traces` on one host stop it beside a shown `../traces`: dash makes the same single call for both.

## Tests

`test_random_paths_give_what_they_do_natively` runs one seeded guest natively and emulated, in random projects with links. It changes its folder and
reads by relative, deep, shortened, resolved and real paths. `tests/files/paths_test.cpp` does the same for the launch's own walk, and found that this
went through a file as through a folder, which had only pinned a file too many.

## Where each kind of path leads

Shells and Python take `..` out of a path's text. So `pwd` and `$HOME` call the working folder `/_9/_8/_7/_6/_5/_4/_3/_2/_1/_0`, in which `_N` is the folder
N above the experiment's. Relative paths then mean what they do natively, wherever the project lies. For an experiment in `/home/me/project/exp`:

| Path | Leads to |
|---|---|
| `../lib`, `$HOME/../lib` | `/home/me/project/lib`, as far as it is shown |
| `../exp/state` | `state` in the working folder |
| `/home/me/project/exp/state` | The same, if the host has made, changed or removed `state`. Otherwise the original, where a write fails with `EROFS`. |
| `/traces`, which is what a shell makes of `cd /experiment/../traces` | `../traces`, if that is shown or named, and the host has `/experiment` in writing but not `/traces` |
| `/lib`, which is what a shell makes of `cd /experiment/../lib` | The machine's. If `../lib` is shown and the host knows `/experiment`, `cd /lib` fails the run and names both, and a miss of `/lib/FILE` that `../lib` has is named under `unsupported_calls`. |

The last two are limits, since the program has shortened the path before Slowlight sees it. Going up from `$HOME` or the working folder has neither.

Once a program has seen its host's changes by the real path, the folder's place is a part of the run's identity, and a sweep does not go on from a copy.
