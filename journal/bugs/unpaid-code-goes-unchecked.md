# Nothing checked that a thread had paid before it saw the clock

- **Found by:** several digests that followed the placement, such as [that of `rdrand`](rdrand-on-counted-cores-follows-placement.md).
- **Cause:** Between two calls of a counted thread the clock may stand at a horizon. Each trap had to remember to pay first.
- **Fix:** `check_paid` guards every call's handler, the guests' clocks, the random stream, the list of refusals and each change of thread, in release builds too. It asks for code that has run, and not for any debt, since a counted kernel's work is paid after its call.
- **What it met:** Only the housekeeping at a horizon, while a proven loop waits to be skipped. No guest sees that, so it is exempt.
- **Test:** Every test of a counted CPU.
- **Cost:** One comparison for each call and each read of a clock.
