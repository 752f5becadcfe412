# The grid missed by more than the manual said

- **Found by:** running the commands of `docs/fidelity.md`.
- **How it showed:** `sctp` repeated 89% of an incast of 1,000, where the page said 44%, and a miss of `ndp` at 10 ms was not listed.
- **Cause:** The page had not been measured again. With an MTU of 9,000 the first windows alone queue for 72 ms, which outlasts every timeout of `sctp`.
- **Still open:** A truer page is no fix, so it stays a known issue. The page has those cells as measured on model 17: `sctp` carries 1.89 times its bytes on both stacks, `tcp` 1.25 on the model's, and `ndp` takes 1.76 times too long. The victim gets 19.23, 9.91 and 4.84 Gb/s, as the page says. No player changed for this, and the rest of the grid was not run again.
- **Test:** Its script, which is expected to fail.
- **Cost:** None.
