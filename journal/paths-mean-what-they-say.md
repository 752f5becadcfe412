# A path means what it says

## The problem

A shell shortens `/experiment/../traces` to `/traces` before the call. Up to model 10, the runtime guessed which was meant from the texts that a host had opened, and from its
latest misses. Three fixes were each broken by the next independent test, and in the end a comment could change which file a path named. `pack` guessed in the same way whether a
run depended on a real path. Beside that, a hidden file read as missing, and a changed private file came out open to all.

## Shortened paths

| Option | Result |
|---|---|
| A better guess | Two hosts can make the same calls and mean different files, so none is right. |
| No `/experiment` | Exact, but every script that writes to it stops. |
| **An ordinary link to the full name** | Exact: Linux beside such a link is the reference. It deleted 390 lines of the runtime. |

The link breaks `cd /experiment/../traces`, loudly, and `find /experiment` needs a last slash. The working folder's node keeps the short path, which is the key of its pins, and
is only no longer the root's child. So no host makes the nine levels until it goes there.

## Hidden files

A miss of a file that exists stops the run, unless `hide` lists it. Stopping at every such miss was rejected, since libraries probe `/etc`, the machine's `/tmp` is no host's, and
conda's Python looks for `ssl/openssl.cnf` in its prefix. Stopping at every listing that lacks a file was rejected too: Python lists the folder of `../tools/a.py` unasked. So only a listing
that would be empty stops. A wildcard over a folder of which some files are shown is still only warned of.

The launch surveys no neighbouring folder that is not shown. A miss there was already refused if the folder might have changed, but not for a secret's name, since guests could never have been given that file.
Yet it would have stopped the run, so after a `resume` a removed `../other/.env` read as missing. All names now have the one rule.

## `pack`

The runtime asks one more question where a guest finds a user's file by an absolute path, or comes back down by a real folder's name. Its pin is the record. `pack` refuses an absolute use
unless something that it rewrites led there. What remains undecidable is a path that is both told and written: a shell script that the settings give by its absolute path, and that reads
a file beside itself, is refused although it may have used `$0`.

Packing every program from outside the system's folders failed on pyenv's Python, which finds `libpython` by an absolute RPATH. An installed Python stays the reader's.

## Modes

Showing every input's true mode would tie a run's identity to the umask of a checkout, so only private modes show. They travel in the entry's pin, whose layout does not change.
The runtime repeats a file's unusual mode with each change, because outputs are removed and made again when they are emptied, and because each epoch must know by itself whether it holds private bytes.
Modes are in no digest.

## The rules in full

A program never takes one of your files for missing unless you say so. If it looks for one that exists but is not shown, the run stops and names it. So it does if a program goes up
to list a folder that holds files, and none of them is shown or has been found as a program.

Avoid the folder's real, absolute path. An original cannot be written by that path, and reading the host's own changes by it ties the run's identity to that place.

Editors' swap and lock files can be opened, but are not listed. A `__pycache__` that is not shown reads as missing, and Python compiles the module anew.

The launch notes up to 10,000
entries below the experiment's folder and below each folder that is shown. Beyond those, and in a neighbouring folder that is not shown, the run also aborts if a guest lists a folder that has changed, or misses a file in one.
It also reads and hashes those files and links, so a new hard link or owner is no change. It says so if they exceed 1 GiB: keep large data that no guest needs elsewhere. A signal that ends the run also ends the hashing.
Any other file, such as the system's, counts as changed once its status has. The hashes of files that not everyone may read stay in a closed file until the run is complete.

A `resume` on another machine serves a file that is not yet pinned only if the launch saw that very file, or if it lies on the same share of a file server. Otherwise the run aborts and names it,
and can still be resumed on the launching machine. That one may have a new host name: it is known by the output folder, if that has stayed on its own disk, or by eight bytes that each launch adds to `/var/tmp/slowlight-UID.launches`.

If a program can start or load another, the launch also notes the statuses in the system's folders of commands and libraries, and in Python's if that is named:
about 10,000 entries at most, the shallowest first. A folder in which all are unchanged is served on any machine, as in a new container of the same image.

A private file stays private. If not everyone may read one of your shown files or folders, programs see its true mode, which is then part of the run's identity.
The group's rights are left out if a copy would get another group. Files and folders in `hosts/h<i>/` keep the modes that programs gave them or found, except that the owner may always
read and write, and nobody else may write. An epoch that holds such a file's bytes is closed to others in `committed/`, so only its owner can verify all of that run.

If a bare name was found in another folder, that folder joins
the program's `PATH`, before or after the standard ones as in the shell. So does the folder of a script's `#!/usr/bin/env` interpreter, or else that of an activated
venv or conda environment, if the command is or names a script, a shell or Python. A `PATH` under `env` replaces all this.
