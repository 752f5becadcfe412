# A rank whose host had crashed finished its trace

- **Found by:** a model's reading of the code.
- **How it showed:** A host that was off from 1 ms on computed until 10 ms, and its job was done on time.
- **Cause:** A host records a time as soon as it is certain, and knows nothing of a crash to come.
- **Fix:** The tables take no start or end from a host that has crashed by then, and a warning names it. The ends of hosts without flows, which another host stands in for, are held against their own crashes. Having the host withhold such times would have shown its player a fault in advance.
- **Test:** `test_a_job_is_done_only_if_no_rank_has_crashed_before_its_last_computation_ended` in `tests/e2e/programs/test_what_outages_leave.py`. The next is of a flow's `due_ns`.
- **Cost:** It caused [another bug](finished-ranks-crash-voids-the-job.md).
