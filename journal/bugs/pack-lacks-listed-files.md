# A pack lacked a file that a program tested for

- **Found by:** running a pack without its project
- **How it showed:** `[ -f use-pacing ]` failed, and the digests differed.
- **Cause:** Only files with a copy were packed.
- **Fix:** A file that was tested for gets a stand-in of its size, and a listed name an empty one. Python lists its working folder and its modules' folders unasked, so those listings are left out: they would publish every name beside the experiment.
- **Test:** `tests/e2e/sweeps/test_packed_files.py`, `test_a_random_project`
- **Cost:** A Python program that itself goes by the names in such a folder, without opening the files, still gave other results, until [those got stand-ins too](pack-drops-the-names-beside-a-python-script.md).
