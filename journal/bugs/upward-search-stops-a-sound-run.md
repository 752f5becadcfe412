# Node's search for modules stopped a sound run

- **Found by:** an independent test of the fixes.
- **How it showed:** "a program used /node_modules, which may mean ../node_modules". `cd /tmp; rm -rf work` stopped likewise, and so did `cd /experiment/../traces`, which 0.3.0 served. All came with ee967628.
- **Cause:** a shortened path and a plain one make the same call, and the call alone was judged.
- **Fix:** a program can only shorten a path that it has got. So when a path has two meanings, the host's arguments, variables and opened files are searched for `/experiment`, `/NAME` and `../NAME`. The table is in `docs/files.md`. A search upwards is known by its miss in any folder of the root.
- **Test:** `tests/e2e/inputs/test_paths_of_two_meanings.py`. Four of its cases expected a stop where the native result can now be had, and now expect that. `test_paths_above.py` has its plain `cd` again.
- **Cost:** 24 bytes for each file that a host opens. Files are searched only beside a shown namesake. A host that writes both `/experiment` and `/traces` still stops. One that writes `/experiment`, and computes `/traces` from nothing, finds `../traces` as in 0.3.0.
- **What failed:** the texts alone stopped real Node as `node /experiment/s.js`, once a module held the string `'/node_modules/'`. Remembering the searches that came by `/experiment` [failed too](list-of-places-finds-the-wrong-folder.md), and so did [knowing a search by one miss](scratch-namesake-hides-a-shown-folder.md).
