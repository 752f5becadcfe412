# A sweep as an artifact

**Problem.** A run's folder ran again from its own copies, but a sweep's did not. And it was unfit to publish: each run holds its own copy of every program, and its record has the author's paths in binary form.

| Option | Verdict |
|---|---|
| Keep `committed/`, share its files, and rewrite the paths in it | Not built. Paths are in the record, the pins and the answers, under checksums, and Python alone brings 12 MB of the system's files to each run. |
| Keep the author's file and command line | Not built. The folder has neither, and a table may be the work of several commands. |
| **Each run's resolved settings, and the author's files as plain ones** | Chosen. A reader can inspect and change all of it. |

The price is that a pack does not bring the system's libraries, nor files that a guest only listed. So running it again compares every digest with the packed table's, and `pack` itself checks only that every run loads.

Two runs of a Chakra trace with a transport in C went from 7.3 MB to 35 kB, and two of a Python program from 24 MB to 34 kB. All had their digests again.

The first try renamed an absolute path only in runs that had read that file. The evaluation example was then refused, since every variant has `vars.mine` and only one uses it.

## A second trial

Of 16 small projects, 3 were packed without their author's name and ran again. The rest taught this:

| Found | Now |
|---|---|
| Included files were packed, with their comments and the paths of variants that never ran | The settings have what they gave, so they stay out |
| A path that no run had opened stayed, as in `PYTHONPATH` or an unused variable | It is made relative if it lies in the same home or names `$USER` |
| A path into a scratch folder of the user's became `../../scratch/NAME` | It goes to `outside-N`, or is refused if it was relative already |
| Absolute links were dropped, and a link by way of the home's name dangled | Each link is written anew from its place to its target's |
| A `show` that nobody used, or a transport's own header, had the pack refused | The first is dropped. A run stores the second. |

A file that is only listed is still missing, since no run has a copy of it.

## The rules in full

| What | In the pack |
|---|---|
| The runs' results, the system's software, the bundled programs, and an installed Python that was found by name, such as pyenv's or conda's | Are left out. The programs' hashes stay. |
| Any other program that was found by name | Is packed, and given by its path. Its folder stays on its `PATH`. A virtual environment's is refused. |
| Included settings files | Are left out |
| Files that were only tested for, or listed | Become stand-ins of their size, or empty ones. A link that was only listed leads nowhere. |
| A folder that the launching shell added to `PATH`, such as an activated environment's | Becomes one of as many `x`, if nothing was found in it. That of a program given by a relative path stays. That of a program that is left out is the reader's to add. Otherwise the sweep is refused. |
| A setting that is an absolute path of yours, or such a part of a variable named `*PATH`; a link that leaves the experiment's folder | Becomes a relative one, which a program may notice |
| Such a path within a longer word, or as a varied value; one that goes up and then names `$USER`; the sources of a kernel or module; another release's bundled program | Are refused |
| Paths inside your files, such as a program's debugging information | Stay, and are not searched for. The sweep is refused if a program used one of your files by an absolute path, as from a script or an RPATH, unless a setting, a link, `$ORIGIN` or Python's import beside its script led it there. |
