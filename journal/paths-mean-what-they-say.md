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
