# After a short one-way cut, a ring stood still for 1.5 s more

- **Found by:** cuts between nine workers
- **How it showed:** The clocks waited for TCP's fourth try.
- **Cause:** Only a stream's dialer can ask for a new leg. If it only received, and only its acknowledgements were lost, the other end's repeats kept the leg from seeming quiet.
- **Fix:** The dialer also asks for one if the kernel counts new segments but no new bytes, 0.6 s after the last. Dropping its keepalives instead would, by arithmetic, have come too late.
- **Test:** `Stream.a_receiver_sees_that_its_acknowledgements_are_lost`
- **Cost:** A cut that has just healed may be followed by a needless new leg.

## 3 of 42 cuts still stalled

- **Cause:** `ss` showed that the dialer had received every repeat. But a stream that only receives is idle, and its kernel is asked once a second. If the link's watch asked first, the dialer
  got the answer for an idle stream, which left the repeats out. The earlier guess, that new bytes and the last repeat fell between the same two looks, was wrong.
- **Fix:** That answer has them too. None of 84 cuts then stalled.
- **Test:** The same, which now asks again once the stream is idle.
