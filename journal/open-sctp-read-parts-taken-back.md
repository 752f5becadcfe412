# Goodput leaves out the parts of an abandoned SCTP message that were read

- **Found by:** random SCTP transfers, with goodput held against the bytes read, by a model.
- **How it shows:** With partial reliability, Linux hands over a message in pieces if it outgrows the receiver's window. If the sender then abandons it, the
  1.5 MB that the program had read count as nothing.
- **Cause:** [The fix](bug-sctp-abandoned-is-goodput.md) for abandoned messages takes back all their parts. The meter sees only arrivals, and those do not tell which
  parts the socket had been given.
- **What was tried:** Both rules that arrivals allow have run. Counting every part was wrong for any abandoned message of over one packet, and taking all back is
  wrong only for one that is read in pieces, so that stays. A threshold between them would be wrong on both sides, since the point moves with the window.
- **What is left:** The port could report each chunk as the socket gets it, as it reports those that SCTP takes. That changes its interface, and was not tried.
- **Test:** `tests/faults/known_bugs/sctp-read-parts-taken-back.sh`
