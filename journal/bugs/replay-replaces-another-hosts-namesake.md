# `replay --program` replaced another host's file of the same name

- **Found by:** a model's test of the operator's tools.
- **How it showed:** the host ran its old code, and all sends were as recorded.
- **Cause:** the first namesake among the run's files won.
- **Fix:** the one whose folders are named most like the given file's is replaced. If that leaves two that differ, `replay` refuses and names both.
- **Test:** `test_replay_replaces_the_namesake_that_lies_in_a_like_folder`.
- **Cost:** nothing records which host read a file, so the path must tell.
