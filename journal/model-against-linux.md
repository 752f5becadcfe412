# The model's TCP against Linux's, under load

## The question

Should a paper's numbers depend on which stack it chose? We wanted completion times within 10%, or the cause. `docs/fidelity.md` has the result. All runs
here are `bench/linux_papers.py model` or variations of it: 64 hosts, 2,800 flows a seed.

## What was found, in order

| Finding | Guess | Test | Result |
|---|---|---|---|
| Without drops, DCTCP's median was 63.1 µs on Linux against 48.2 | The first receive window, or slow start | Eleven lone flows | Equal within 0.3%. Wrong guess. |
| The same | Short flows wait behind long ones in their host, where the model queues fairly | `fq_codel` for `pfifo_fast` | 47.9. `fq_codel` became the default, as it is in distributions. It costs each host 0.4 MB. |
| With 200 kB ports Linux dropped 10,910 packets against 5,168 | Compressed SACKs cause bursts | `tcp_comp_sack_nr: 0` | 11,260. Wrong. |
| The same | Byte queue limits | `nic_queue: 16kB` | The same run: the limit never got that high |
| The same | Linux lets far more of a connection wait in its host | `tcp_limit_output_bytes: 16000` | 5,932, and for CUBIC 14,631 against 14,503 |
| With drops the 99th percentile was 5,919 µs against 4,895 (three seeds) | Windows | Larger `tcp_rmem`; larger `tcp_wmem` | 5,745; no change |
| The same | Timers | Counting flows under 1 MB that stalled | Over 1 ms: 41 against 38. Over 2 ms: 32 against 7. Flows of any size over 20 ms: 13 against none. |
| The same | | The model with `min_rto: 3ms` and `delayed_ack: 40ms` | 5,183, with 33 over 2 ms, and still none over 20 |

So the two stall equally often, and Linux stalls for longer. The settings close a little over a quarter of the gap. The flows that take over 20 ms fill 13 of the 85 places in the tail.
Which timer holds them was not traced: a lost SYN does at 500 kB ports under incast, where runs last just over one second.

One seed is not enough. Its 99th percentile rests on 28 flows and on their luck with paths, and without drops it differed by −3% to +20% between seeds.

The model was not changed. Its short timers are settings, and a datacenter would tune Linux towards them.
