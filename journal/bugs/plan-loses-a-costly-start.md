# `plan` left out a costly start of programs

- **Found by:** a model's use of `plan`, whose times did not fall with more machines.
- **How it showed:** eight programs that compute at their start took 4.0 s on one worker. `plan` gave 0.35 s for any number.
- **Cause:** a sample's first epochs are left out of its pace, as a warm-up. They were also left out of the set-up, as epochs under load. So their time was in neither.
- **Fix:** what the warm-up takes beyond the pace of the rest counts as set-up, which was already divided among machines.
- **Test:** `test_a_costly_start_of_programs_is_part_of_the_prediction`
