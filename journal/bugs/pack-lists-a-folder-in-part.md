# A pack's folder that no run had listed was listed in part

- **Found by:** a model's test of [a fix](pack-reads-a-stand-in-as-the-file.md), which left it.
- **How it showed:** The runs had read `data/a.txt`. `sweep PACK --set 'vars.tables=data/*.txt'` completed with 10 lines for 110.
- **Cause:** An unlisted folder counted as a stand-in only if it was empty in the pack.
- **Fix:** The marker names each folder that no run listed, the experiment's too, with how many names it has in the pack. A listing with no more than those aborts the run by name.
- **Test:** `test_a_folder_that_no_run_listed_is_not_listed_in_part` in `tests/e2e/sweeps/test_packed_files.py`.
- **Cost:** Nothing tells that such a folder happened to be packed whole, so the reader must then take its line out of the marker. A reader who adds any name is taken to have made the folder whole. Folders above the experiment's are not marked.
