# The journal

Each note records one decision: the problem, the options that were tried, and their numbers. A note is true of the commit that it names,
and [the manual](../README.md#the-manual) of today's code. [Targets](targets.md) sets every target beside its result.
[`bugs/`](bugs/) has a note for each bug, fixed or not.

## Time and synchronization

- [What limits deterix](deterix.md)
- [Time dilation and lookahead, as used here](dilation-and-lookahead.md)
- [Many threads on one partition](threads.md)
- [The training step on 32 cores](the-step-on-32-cores.md)
- [Bands: few horizons and many tasks](bands.md)
- [Sparse runs](sparse-runs.md)
- [Threads that cannot help](crews.md)
- [What the fixes of model 15 cost the reference](cost-of-model-15.md)
- [Shards: a strict window without a lock](shards.md)
- [The exchange that ends a window](exchanging-windows.md)
- [A window's own state, and the exchange's own driver](window-state.md)
- [The roofline of a window on separate machines](window-roofline.md)
- [Cheaper windows: probes, bodies, epochs and shapes](cheaper-windows.md)
- [Where a window goes on sixteen separate machines](sixteen-machines.md)
- [Where a round goes on 64 separate machines](sixty-four-machines.md)
- [Inside a round: sleeping cores, futile trades, and working ahead](inside-a-round.md)
- [When threads trade cores, and why the reference had become slower](trading-cores.md)
- [A core that is taken away within a machine](stolen-cores.md)
- [One model for `plan`, `--workers auto` and the advice](one-model.md)
- [Running on the calm machines](calm-machines.md)
- [Where the time goes, on 64 and on 499 machines](where-the-time-goes.md)
- [The whole run of 65,536 hosts](the-whole-run.md), and [frames that the network holds up](stalled-frames.md)
- [Warm cores, and a host's quota](warm-cores.md)
- [Levelling many machines](levelling.md)
- [One decider](one-decider.md)
- [Running on past an epoch's end](running-on.md)
- [Shifts that overlap their steps](streamed-shifts.md)
- [Many machines: the targets, and what stands in their way](many-machines-at-their-bound.md)
- [Eight hundred machines](eight-hundred-machines.md)
- [Launching and restoring a thousand workers](a-thousand-workers.md)
- [Overlapping causal rounds: built, and dropped](overlapping-rounds.md)
- [Causal sync with shared buffers, PFC and rerouting](promises-of-switches.md)
- [The cut by planes](cut-by-planes.md)
- [The training step on 16 machines, and head starts](the-step-on-16-machines.md)
- [The switches' quick path](switch-speed.md)
- [Switches that visit only their busy ports](busy-ports.md)
- [What a hop costs, and why it is not 9 ns](cheaper-hops.md)
- [Relaying frames, and spinning](relaying-frames.md)
- [What splitting a run costs inside a worker](lanes.md)
- [Shipping packets between machines](shipping-bodies.md)
- [A hot partition](hot-partition.md)
- [What a body between machines costs](waiting-bodies.md)
- [Datagrams beside TCP](datagrams.md)
- [Encrypting packets between machines](encrypting-packets.md)
- [Placing elements on machines](placement.md)
- [Shifts, and one rule for slow machines](nobody-waits.md)
- [Running whole partitions under a seed](simulating-partitions.md)

## Running programs

- [How guests run](how-guests-run.md)
- [The translator](translator.md)
- [Running translated code](running-translated-code.md)
- [One way to run guests](one-way-to-run-guests.md)
- [Turns beside a computation](turns-beside-a-computation.md)
- [Skipping polling loops exactly](skipping-polling-loops.md)
- [A counted CPU, and several cores](counted-cpu.md)
- [Real pollers](real-pollers.md)
- [Notes in place of single steps](noted-accesses.md)
- [The bound on quicker translated code](bound-of-translated-code.md)
- [One order of memory on counted cores](one-order-of-memory.md)
- [One way to watch a thread](observers.md)
- [The verbs front](the-verbs-front.md)
- [Patching guests' code](code-patching.md)
- [Guarding code that the patcher cannot vouch for](guarded-code.md)
- [Instructions that only estimate](estimates.md)
- [Exact polling, uptime and fair turns](exact-polling.md)
- [Several hosts in one process](hosts-per-process.md)
- [Sharing as the one way to run hosts](packs-for-all.md)
- [Starting and ending 4,096 hosts](starting-hosts.md)
- [What a program finds when it times its own work](timing-ones-own-work.md)
- [The limit on mappings](mapping-limit.md)
- [The end of a program: one grace, and one bound on work](end-of-a-program.md)
- [Telling users what a guest did not get](refusals.md)
- [Replaying one host](replay.md)

## Files and inputs

- [Reading experiments and making flows](reading-inputs.md)
- [The guests' file system](guest-files.md)
- [Paths above the experiment: always the deep name](paths-above-the-experiment.md)
- [A path means what it says](paths-mean-what-they-say.md)
- [Keeping only an epoch's net writes](net-file-changes.md)
- [A run's identity, and a resume that destroys nothing](run-identity.md)

## The hosts' network

- [The NIC and the UDP path](host-network.md)
- [IPv6 in IPv4's clothes](ipv6.md)
- [Hosts that differ: clocks and drawn delays](clocks-that-differ.md)
- [Hosts that pause and crash](pauses-and-crashes.md)
- [Sharing a NIC between a host's sockets](nic-sharing.md)
- [Where a second stack joins a host](stack-seam.md)
- [Linux's own stack on every host](kernel-hosts.md)
- [Making Linux's hosts cheaper](cheaper-kernel-hosts.md)
- [Linux's hosts at their bound](linux-hosts-at-their-bound.md)
- [The bounds on a sparse service, on threads, on pollers and on MPI's memory](bounds-of-sparse-and-threaded-hosts.md)
- [BPF in Linux's stack](bpf.md)
- [Sockets against an outside suite](sockets-against-linux.md)
- [TCP: written here, and what it costs](tcp.md)
- [TCP, read against Linux's source](tcp-against-linux.md)
- [Four figures that got worse when TCP followed Linux](tcp-four-worse-figures.md)
- [The model's TCP against Linux's, under load](model-against-linux.md)
- [TCP at less cost: streams that repeat](tcp-repeats.md)
- [The RDMA NIC runs in the worker](rdma-nic.md)
- [A host's NICs run apart, and usual packets have no body](nics-run-apart.md)
- [The NIC stands in for an idle law](idle-laws.md)
- [RDMA on one core: pollers, short flows and the floors](rdma-on-one-core.md)
- [RDMA loads that nobody had tuned](untuned-rdma-loads.md)
- [Beside HPCC's ns-3 and Unison](beside-ns-3.md)
- [The extended verbs](extended-verbs.md)
- [DPDK drives an emulated PCI card](dpdk.md)
- [RDMA transports as laws, and a researcher's own in a sandbox](own-rdma-transports.md)
- [Starting MPI](starting-mpi.md)
- [A researcher's own code in switches](own-switches.md)
- [Swift's base, where switches choose among unequal paths](swifts-base.md)
- [The NIC alone orders, counts and slows a host's packets](the-nic-orders-and-counts.md)
- [The leads on RDMA and the baselines](leads-rdma.md)
- [The leads on settings and traffic](leads-traffic.md)

## Switches and traffic

- [The switch model, and the cost of a hop](switch-model.md)
- [A switch's policies](switch-policies.md)
- [A shared buffer at nearly the cost of plain ports](ports-apart.md)
- [Who loses at a full queue](full-queues.md)
- [Who gets the mark](marks-and-phase.md)
- [Routes around failed links](detours.md)
- [Wide ids, and the descriptor's layout](wide-ids.md)
- [Several NICs on a host](several-nics.md)
- [Setting up millions of flows](millions-of-flows.md)
- [The serial work behind millions of flows](serial-results.md)
- [What a large run spends after its last epoch](ends-of-runs.md)
- [Lists of flows that are made as they are read](lists-made-as-read.md)
- [The floor under fresh payloads](fresh-payloads.md)
- [When hosts are cut by work, and the floor of small experiments](cuts-by-work.md)
- [The bundled transport](bundled-transport.md)
- [A fault that strikes no packet changes no flow](idle-faults.md)
- [The cost of open flows in the bundled transports](cost-of-open-flows.md)
- [Jobs, and flows that wait](jobs-and-waits.md)
- [Collectives as schedules](collectives.md)
- [A training step as phases](training-step.md)
- [Traces as flows](traces.md)
- [The host resolves waits](resolving-waits.md)
- [A sweep as an artifact](packed-sweeps.md)
- [Ideal times where paths differ](ideal-times.md)

## Results

- [An audit that is always on](audit.md)
- [Small records, and a quick `verify`](small-records.md)
- [One home for statistics](statistics.md)
- [Goodput is what the receiving stack says](goodput.md)
- [Counters that are always on](counters.md)
- [HomaModule from a fast host to a slow one](homa-on-unequal-links.md)
- [Taking work off the coordinator](deriving-results.md)
- [A report for a paper](figures.md)
- [Figures in files, and against a setting](figure-files.md)
- [Earlier releases' folders](earlier-releases.md)

## Clusters and failures

- [Parting the coordinator from its folder](coordinator-and-folder.md)
- [Recovering from a lost machine](recovery.md)
- [Epochs join by content, and are audited before their commit](epochs-join-by-content.md)
- [Named states for the run, the worker and the standby](named-states.md)
- [The leads on recovery and the standby](leads-recovery.md)
- [Checkpointing hosts](host-checkpoints.md)
- [Incremental checkpoints](incremental-checkpoints.md)
- [A second copy of a lone worker's checkpoint](second-copies.md)
- [Going on while machines keep failing](short-recoveries.md)
- [What a recovery costs](cost-of-a-recovery.md)
- [Losing a worker that sits out](losing-idle-workers.md)
- [Waves of failures, and silence](waves-and-silence.md)
- [What grows with a long run](long-runs.md)
- [The standby](the-standby.md)
- [Riding out a cut](riding-out-cuts.md)
- [The fault check](fault-check.md)
- [Loose ends of machines](loose-ends-of-machines.md)
- [Choosing how many machines a run uses](choosing-the-size.md)
- [Predicting a run](predicting-a-run.md)
- [Sharing a machine among the runs of a sweep](sweeps.md)
- [Keeping a pool of machines full](keeping-a-pool-full.md)

## Speed and memory

- [What a packet costs, and which redesigns pay](packet-cost.md)
- [Following the profile of translated hosts](host-speed.md)
- [Fewer instructions and walks in hosts](shorter-host-paths.md)
- [Why a packet costs more on 32 cores than on four](full-machine.md)
- [Following the worker's profile on 32 cores](worker-speed.md)
- [A packet's path, once hosts share processes](packet-path.md)
- [Making the path through a host cheap](host-path.md)
- [Where sparse runs, PFC and `verify` spend their time](sparse-work.md)
- [Memory that does not grow](memory.md)
- [What the fixes of models 3 and 4 cost](costs-of-models-3-and-4.md)
- [What the fixes of model 8 cost](costs-of-the-fixes.md)
- [The check of the record for model 8](record-of-model-8.md)
- [The speed of earlier builds, and 0.2.0 against model 7](speed-of-earlier-builds.md)
- [The speed of 0.1.0, run by run](speed-of-0.1.0.md)
- [Planning jobs, and sizes whose strides differ](planning-jobs.md)
- [Scaling figures of model 2 and of 0.1.0](scaling-of-model-2.md)
- [Speed, as timed with models 7 to 16](speed-of-earlier-models.md)
- [Other figures of earlier models](figures-of-earlier-models.md)
- [Fidelity, as measured with earlier models](fidelity-of-earlier-models.md), and [with model 17](fidelity-of-model-17.md)
- [The last checks of model 17](last-checks.md)
- [How 0.1.0 scaled, run by run](scaling-of-0.1.0.md)

## The code

- [The layout of the code](restructuring.md)
- [Distinct ids](distinct-ids.md)
- [ELF files through libelf, and an order for subfolders](elf-files-and-layers.md)
- [A type for a guest's pointers, and an order for the runtime](guest-pointers-and-the-runtimes-order.md)
- [The time to a first run](build-time.md)
- [Where the documents disagreed](conflicts-in-the-manual.md)
- [Promises that the manual had weakened](weakened-promises.md)
- [A manual that a newcomer can use](the-manual.md)
- [Scenarios: fault rules, backgrounds, includes and named switches](scenarios.md)
- [The targets of 0efd1d1c](targets-of-model-7.md)
- [The speed of model 11](speed-of-model-11.md), [that of model 12](speed-of-model-12.md), [that of model 13](speed-of-model-13.md), [that of the final build](speed-of-the-final-build.md)
- [Where the time goes on 32 cores: the reference and the training step](time-on-32-cores.md)
- [Tests that had become less strict](strict-tests.md)
- [Tests of clusters on a crowded machine](strict-tests-on-crowded-machines.md)
- [The bugs and checks of abcc1e7c](targets-of-model-10.md)
- [The targets of be98bc9b](targets-of-model-14.md)
