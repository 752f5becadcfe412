# Both HPCCs favoured faster NICs

- **Found by:** a test of the baselines against arithmetic and the manual
- **How it showed:** Senders of 400 and 100 Gb/s shared a link as 72 and 19 Gb/s.
- **Cause:** The additive step followed each host's own link. The published simulator has one for all.
- **Fix:** It follows the slowest NIC of the network. The NIC's law gives 53 and 38 Gb/s. In five settings the guest's ratio was 1.0 to 2.0, and before 2.5 to 4.0:
  either can settle at 2 to 1, perhaps by the phase of its readings. DCQCN's increases still follow each NIC's link, as its page says.
- **Test:** `tests/e2e/baselines/test_laws.py`, `test_the_hpcc_guest_gives_a_faster_nic_the_same_step` and its like for the NIC
- **Cost:** Fast flows converge more slowly if their network also has a slow NIC.
- **A second attempt:** In the published simulator's law a NIC's rate gives only the first rate and the greatest, and HPCC's draft claims fairness, so 2 to 1 counts as a bug. The paper itself was not opened.
  It is a lock of phases. At 2 µs, the shares are 62.49 and 31.25 Gb/s if the flows start together, 51 and 43 if the slower starts 37 µs later, and 46 and 47 if 900 µs later. Equal NICs stayed within 1.19 in 28 settings.
  A trial varied each gap between packets at random. By up to 10%, eight settings had ratios of at most 1.23. By up to 50%, they had 1.6 to 4.9.
  It was dropped: the amount would be fitted to this case, and would move every HPCC result.
- **A third attempt** delayed each competing packet by a seeded part of a packet's time, without accumulating. It cured the pair, and made drawn patterns of two to four flows worse.
  So there was a second cause. The step of 80 bytes is about a thousandth of a window, and one packet of 4 kB in a queue adds several hundredths to a reading.
  Which flow finds another's packet behind its own depends on rates and routes, and that decided the shares. Each cell is the worst ratio of two shares:

  | Delay, in packets | Uncounted queue, in packets | Drawn patterns | Ratio |
  |---|---|---|---|
  | 0, 0.25, 1 or 4 | 0 | 40 | 2.9, 3.0, 4.6 or 10.1 |
  | 0, with all flows' rounds equally long | 0 | 40 | 2.8 |
  | 1, with four times the step | 0 | 40 | 1.35, but the step fills the headroom with a quarter of the flows |
  | 0 | 1, 2 or 3 | 24, and 16 pairs | 1.65, 1.64 or 2.75 |
  | **0.5** | **2** | 24, and 16 pairs | **1.22** |

- **Fix, in the guest:** the last row. A flow that has its ports to itself is not delayed. Sixteen flows now hold a link at 95.8%, for 95.3%, with the same queue.
- **The NIC's law stays as published,** since it is held to ns-3's, which gives the pair 17 and 75 Gb/s. With packets of 4 kB it too can settle at 2 to 1.
- **Test:** `tests/e2e/baselines/test_shares.py`
