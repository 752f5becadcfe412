# On a counted CPU, `sctp` pays its start-up in flows at time zero

- **Found by:** the fix [for pauses at time zero](sctp-player-is-not-ready-at-time-zero.md), which left it.
- **How it showed:** A flow of 1,000 bytes takes 153 µs at time zero, and 97 later.
- **Cause:** A player's free start-up ends at its first look at a clock, or its first thread.
- **Not fixed:** We gave the library a `gettimeofday` that reads no clock until the first flow, and gained nothing. A trace then showed that the tunnel reads the clock too, and that `usrsctp_init_nothreads` starts a thread all the same, with most of the work behind it. To hold that back the player would have to replace `pthread_create` under a library that it claims to use as shipped.
