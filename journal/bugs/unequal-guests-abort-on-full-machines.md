# A run of very unequal guests aborted on machines that could hold it

- **Found by:** a model's reading of the code, and the simulation of capacities
- **How it showed:** Neighbours that were far larger than the rest stayed on one machine in every spread.
- **Cause:** Each way of spreading takes all hosts for alike, and gives each worker a stretch of them.
- **Fix:** In part. When the next failure would end the run, the hosts are dealt one by one, the heaviest first. Each failure makes that share's hosts four times as heavy, up to 20 times.
- **Test:** `tests/cluster/capacity_test.cpp`, `so_does_one_with_a_few_very_large_hosts`, and the known bug's script
- **Cost:** Up to 20 more recoveries before a run on several workers aborts. Hosts are then apart from their switches, which is slow.

On three real workers that could each hold one of three large neighbours, the run had aborted. It now completes after one parting, whether guests or whole workers are killed.

A model of the dealing alone, on over 200 drawn clusters that no stretch fitted, failed so often within 20 tries:

| Room over the need | Weights times 1.5 | 2 | 4 |
|---|---|---|---|
| Two hosts | 35% | 34% | 35% |
| A quarter | 2% | 1% | 0.5% |
| A half | 0 | 0.5% | 0 |

**It stays open for machines with nothing to spare,** where 40 tries still failed a quarter. A failure tells too little. Exact shares need each host's use, and a worker measures only 32 of its hosts.
