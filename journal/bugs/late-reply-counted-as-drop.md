# A late reply to a closed queue pair counted as a drop

- **Found by:** the `swift` variant of `examples/rdma.yaml`
- **How it shows:** 3 of 424,988 packets are dropped as `port_closed`, on a network that loses nothing.
- **Cause:** the player destroys a sender's pair once its flow is acknowledged. The answer to a probe that crossed that acknowledgement then finds no pair.
- **Fix:** a reply whose pair is gone counts as delivered. Data that finds no pair is still a drop. Keeping the player's pairs for longer would have helped no other program.
- **Test:** `Vanishing.a_sender_that_is_done_drops_no_late_answer_to_its_probe`
