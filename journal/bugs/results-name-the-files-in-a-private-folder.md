# Every user could read the names of the files in a private folder

- **Found by:** a model's test of the ways to handle a private file.
- **How it showed:** The name was in `identity.json`, the manifests and the segments, with the file's size and a fast hash of its content.
- **Cause:** Only a file's stored copy was closed. Its name, and all that follows from its content, lie in many files.
- **Fix:** Closing each of those would miss the next one, such as the names of the copies, which are hashes. So the output folder and its sweep's are closed before a guest gets an answer about a private file or folder, as they already were for a private experiment.
  For what a program closes itself, `files.csv` is private, and so is each segment that names something in a closed folder.
- **Test:** `test_private_names.py`. Two older tests assumed that such a folder is open: one now opens it with `chmod` first, and one searches both before and after that. A second model found its first form too weak.
- **Cost:** A colleague needs a `chmod` to read the results of a run that used a private file.
