# A `resume` that `status` had shown could end uncounted

A job writes the roster, from which `status` says `recovering`, and the event loop then makes the coordinator, which
counts the recovery. A signal between the two stopped the resumer, so the folder was put back as if nobody had resumed.
No data was lost. It is the likely cause of one failure of `test_the_count_of_recoveries_never_falls` under load: holding
that job up with strace gives a count that is one too low.

A run that is about to write its roster now begins, and ends at once. Beginning after every early signal was the other
choice, but Ctrl-C during the reading of a large folder should leave it as it was.
