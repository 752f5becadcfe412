# Turning ECN off in both families lost the priority

- **Found by:** a model's reading of the code
- **How it showed:** On Linux's stack, the family that was cleared second fell to priority 0.
- **Cause:** One byte remembered the last TOS of both families.
- **Fix:** Each has its own, and an accepted socket inherits them.
- **Test:** `tests/e2e/ipv6/test_ipv6_stacks_agree.py`, `test_turning_ecn_off...`
- **Cost:** None.
