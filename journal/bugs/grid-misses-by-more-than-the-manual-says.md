# The grid missed by more than the manual said

- **Found by:** running the commands of `docs/fidelity.md`.
- **How it showed:** `sctp` repeated 89% of an incast of 1,000, where the page said 44%, and a miss of `ndp` at 10 ms was not listed.
- **Cause:** The page had not been measured again. With an MTU of 9,000 the first windows alone queue for 72 ms, which outlasts every timeout of `sctp`.
- **Still open:** A truer page is no fix, so it stays a known issue. The page has those cells as measured on model 17: `sctp` carries 1.89 times its bytes on both stacks, `tcp` 1.25 on the model's, and `ndp` takes 1.76 times too long. The victim gets 19.23, 9.91 and 4.84 Gb/s, as the page says. No player changed for this.
- **The whole grid,** [played later](../fidelity-of-model-17.md#the-grid), showed more. At 800 Gb/s and 4 µs, `sctp`'s incast of 1,000 takes 7.6 to over 10 times too long, and 1.00 with calls of 2 ns. At 10 Gb/s and 10 ms it repeats up to 19% on either stack, where 12% on Linux's were allowed.
  be98bc9b gives the same on the model's stack, and for `ndp`, so its manual was wrong and nothing regressed there. On Linux's stack `minimal`, `transport` and `sctp` overflow a socket in 11 cells, and `homa` drops its repeats in two. A buffer of 100 MB mended the nine cells that were tried.
- **Test:** Its script, which is expected to fail.
- **Cost:** None.
