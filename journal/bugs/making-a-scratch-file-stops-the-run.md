# Making a file in `/tmp` stopped the run beside a namesake

It has [the account of `upward-search-stops-a-sound-run`](upward-search-stops-a-sound-run.md). The test is `test_a_scratch_file_may_have_a_namesake`.
