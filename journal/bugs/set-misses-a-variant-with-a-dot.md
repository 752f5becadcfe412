# `--set` missed a variant whose name has a dot, and made up another

- **Found by:** a model's reading of the code.
- **How it showed:** `variants.v1.5.traffic.load=0.1` had no effect, and `variants.v1.5=null` added a variant `v1`.
- **Cause:** The key was split at every dot.
- **Fix:** Each step takes the longest key that is there. Removing from a variant or scenario that is not there is refused.
- **Test:** `ChangedFile.a_variant_may_have_a_dot_in_its_name`.
- **Cost:** None.
