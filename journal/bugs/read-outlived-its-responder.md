# An acknowledged read waited for ever if its responder vanished

- **Found by:** reading the NIC's code
- **How it shows:** under `hpcc`, `swift` or `nscc`, a read or an atomic never completes once the peer's queue pair is gone.
- **Cause:** the extended format acknowledges the request at once, so its transport runs no timer for the response.
- **Fix:** after a timeout of silence the NIC sends a query, which the peer's NIC answers while it owes a response. Unanswered queries use up the retries.
  A plain timer would fail a response that is only paced slowly, and a probe in the transports would leave out those that users write.
- **Test:** `Vanishing.a_responder_in_the_middle_of_a_read_exhausts_the_retries` and `Vanishing.a_responder_is_told_from_one_that_is_slow`
