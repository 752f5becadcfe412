# `ecn: {}` was refused

- **Found by:** a model, from a lead in a review.
- **How it showed:** "switch.ecn.min is missing".
- **Cause:** `min` had no default.
- **Fix:** It is 100 kB, which is what DCQCN gets on a default port. DCQCN's own rule follows the port, and one map serves ports of several rates, so its default could not be written down in it.
- **Test:** `Input.an_empty_ecn_map_marks_by_the_default_threshold`.
- **Cost:** None.
