# Scenarios: fault rules, backgrounds, includes and named switches

A trial of a paper's evaluation needed a script to fail 5% of the links, `grep` to put two transports on a host, and copies of one network in every file.

**A fault rule becomes plain faults when the experiment is read.** The alternative was a rule that the fabric evaluates for each packet. It would need no limit on
episodes, but routes, PFC's outages and causal sync's promises all want the times in advance. A link's history cost the square of its faults, so each fault now fills
only its own stretch. Drawn faults differ by seed, so the hash of settings takes the rules in their place; otherwise no sweep would average their runs.

**A program's classes are a filter on the host's list.** Reports are still checked by host, so nothing else had to learn of programs. A background's priority goes to
the programs that play it. A column in the list was the other choice, and every existing transport would have ignored it silently.

**Includes are merged at launch.** The resolved experiment is then whole, so workers, `resume` and the identity needed no change. Paths in an included file start from the
experiment's folder, since a program's arguments are paths too and cannot be told from other words.

**A named switch is one more tier.** Every rule of the form "does any switch trim" thus sees it. The promiser already compared each switch's own buffer with the last one's.
`routing` and `latency` stay by tier: ideal times, round-trip hints and `verify` let one path of a tree stand for all.

**ECN by priority costs nothing below the threshold.** A port's quick test uses the lowest minimum, and only a queue above that looks up its own priority.

One guess was wrong. DCTCP was expected to hold a mean queue near each priority's threshold, and at 60 kB it held 45 kB. The test now compares with a run that has that threshold alone.

**Marks at the wrong priority.** With `ecn: {priorities: 3}` and traffic at the default 0, DCTCP and NSCC passed their checks for marking switches, and they and DCQCN ran without a mark.
Only a program knows its priority, so the hints now say what is marked, and `tcp` and `rdma` stop.
