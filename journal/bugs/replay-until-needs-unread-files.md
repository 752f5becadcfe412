# `replay --until` needed files that the run never read

- **Found by:** replaying a copied folder
- **How it showed:** It failed for a file that only a handler of SIGTERM reads.
- **Cause:** The recording was cut by lowering `stop`, which signals all programs.
- **Fix:** A cut recording ends without the signal.
- **Test:** `tests/e2e/results/test_cut_recording.py`, `test_programs_in_a_cut_recording_get_no_signal`
- **Cost:** One more byte in the workers' briefing.
