# Goodput leaves out the parts of an abandoned SCTP message that were read

- **Found by:** random SCTP transfers, with goodput held against the bytes read, by a model.
- **How it shows:** With partial reliability, Linux hands over a message in pieces if it outgrows the receiver's window. If the sender then abandons it, the
  1.5 MB that the program had read count as nothing.
- **Cause:** [The fix](bug-sctp-abandoned-is-goodput.md) for abandoned messages takes back all their parts. The meter sees only arrivals, and those do not tell which
  parts the socket had been given.
- **What was tried:** Both rules that arrivals allow have run. Counting every part was wrong for any abandoned message of over one packet, and taking all back is
  wrong only for one that is read in pieces, so that stays. A threshold between them would be wrong on both sides, since the point moves with the window.
- **A second attempt:** The port put itself in front of `validate_ftsn`, `report_ftsn` and `handle_ftsn` in SCTP's table of operations, and told which chunks
  were freed for each FORWARD-TSN. The meter took back only those. The script below was then exact, and so were 55 of 64 random transfers, with none too low.
  The other nine were too high by [what SCTP still held](open-sctp-stuck-parts-are-goodput.md), eight of them by just as much as without the change.
  It changes the port's interface and did not make goodput exact, so it was left out.
- **What is left:** The port could report each chunk as the socket gets it, which would serve both bugs.
- **Test:** `tests/faults/known_bugs/sctp-read-parts-taken-back.sh`
