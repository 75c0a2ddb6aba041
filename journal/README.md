# The journal

Each entry records one design decision: the problem, every option that was tried with its figures, and the guesses that were wrong. An entry is as of its day, and [the manual](../docs/README.md) describes the product as it is now. The last column says whether the decision still holds.

[`bugs/`](bugs) has the accounts of single bugs, each named for its symptom. Many concern mechanisms that have since been replaced, such as Slurm's licences. Only [the known issues](../docs/reference/known-issues.md) say which bugs are open.

## Leases and allocations

| decision | holds |
|---|---|
| [Allocations that are lent under a pledge](allocations.md) | Yes. |
| [Watts return only on proof](silent-nodes.md) | Yes. |
| [Giving way to silent nodes' peaks](giving-way-to-silent-peaks.md) | The other nodes' allocations and slices are lowered for a few dead nodes, and never for a wide partition. |
| [Jobs that cannot start](jobs-that-cannot-start.md) | They fail with the cause and the way out after three days, or fourteen in a wide outage. |
| [Resting feeders](resting-feeders.md) | Yes. |
| [Power returns from an outage by the budget](returning-power.md) | Yes. |
| [Wide faults, and twins that resume from a stall](wide-faults-and-twins.md) | Yes. |
| [Idle nodes lend their floors](idle-floors.md) | Yes. |
| [Keeping a cover where nodes lend their floors](covers-beside-lent-floors.md) | Yes. |
| [Small feeders pool their watts](pooling-small-feeders.md) | Yes. |
| [Grants that bound the draw](draw-leases.md) | Yes. |
| [How a surge rating reaches the nodes](rating-by-epoch.md) | Yes. |
| [A cut waits until computing cards read within their limits](cuts-wait-for-readings.md) | Yes. |
| [A cut sees a gang at work by a move of its draw](seeing-a-gang-at-work.md) | Yes. |
| [How hard does a node fight for its lease?](lease-failover-pace.md) | Yes. |
| [What does a pong say?](lease-book-in-pongs.md) | Yes. |
| [A server that is slow, but not dead](slow-servers.md) | Yes. |
| [An overload that ends when its cause does](overload.md) | No. [A later one](resting-feeders.md) replaced it. |

## Goodput and density

| decision | holds |
|---|---|
| [How much goodput a site can have at all](roofline.md) | Yes. |
| [Goodput against the roofline](goodput-against-the-roofline.md) | Yes. |
| [Dividing a feeder's watts](levelling.md) | Yes. |
| [A node's own meter earns refunds](node-meters.md) | Yes. |
| [Admission goes by what jobs draw](admission-by-draw.md) | Yes. |
| [Learning on cards that behave like real ones](rough-cards.md) | Yes. |
| [How much better edges can gain on rough cards](edges-on-rough-cards.md) | Yes. |
| [Where a static cap still wins](where-a-static-cap-wins.md) | Yes. |
| [The status says what a rating would gain, and what the swing budget costs](what-status-says-is-forgone.md) | Yes. |
| [One account of what holds the power down](one-account-of-what-binds.md) | Yes. |
| [Making the rivals fair](comparison-policies.md) | Yes. |
| [Scenarios that the tuning never saw](held-out.md) | Yes. |

## The swing

| decision | holds |
|---|---|
| [The swing: an anchor, an envelope, and standing in](anchor-and-envelope.md) | Yes. |
| [Standing in for quick jobs, on time](stand-ins-for-quick-jobs.md) | Yes, with [a standing fill](bugs/stalls-of-quick-jobs-passed-the-swing.md) in place of its unasked cushion. |
| [The filler gives a card back](filler-gives-way.md) | Yes. |
| [Ballast that holds a fall](ballast-that-holds-a-fall.md) | Yes. |
| [Handing over the draw of a job that has ended](handing-over-an-ended-job.md) | Yes. |
| [The descent of an emptied site](the-descent-of-an-emptied-site.md) | Yes. |
| [Less ballast on generated sites, and a narrower swing under a slack cap](less-ballast-and-a-slack-cap.md) | Yes. |
| [Every figure called the swing is the whole swing](the-whole-swing.md) | Yes. |
| [Keeping the swing by construction](corridor.md) | Yes, but for the relay, which is deleted. |
| [A giant starts in one fall and one rise](a-giant-starts-in-two-steps.md) | Yes. |
| [The rise waits for its last feeder](the-rise-waits-for-its-last-feeder.md) | Yes. |
| [A store at the feed, and the rating on a sealed site](a-store-at-the-feed.md) | Yes. |
| [Loans between giants](loans-between-giants.md) | No. They are deleted. |
| [Feeders lend each other room, and a new keeper dates its past](lent-room.md) | Yes. |
| [What follows from the formula of the swing](limits-of-three-u.md) | In part. [A later one](limits-under-challenge.md) changed it. |
| [What it would cost to mend each open bug of the swing](price-of-each-open-swing.md) | Yes. |
| [Why the other bugs of the swing are open](swings-that-stay-open.md) | No. [A later one](price-of-each-open-swing.md) replaced it. |
| [The swing as a band, with ballast](band-and-ballast.md) | No. [A later one](anchor-and-envelope.md) replaced it. |
| [The line and the ramp](line-and-ramp.md) | No. [A later one](band-and-ballast.md) replaced it. |
| [A band that narrows where its margin is too small](narrowing-by-the-undershoot.md) | Yes. |
| [A band for jobs that each swing by most of it](coarse-feeders.md) | Yes. |
| [The base that goes with a job](the-base-in-the-swing.md) | Yes. |

## Rhythms and scattering

| decision | holds |
|---|---|
| [Predicting edges from a power sensor](rhythm-estimator.md) | Yes. |
| [Breaking a lock with the least delay](offsets.md) | Yes. |
| [Finding rhythms in a recorded log](log-rhythms.md) | Yes. |

## Wiring and curtailments

| decision | holds |
|---|---|
| [Named limits](named-limits.md) | Yes. |
| [Using a redundant supply's reserve](redundant-supply.md) | Yes. |
| [A meter on a limit](meter-on-a-limit.md) | Yes. |
| [Driving a real store](driving-a-store.md) | Yes, but an order with no answer [may still arrive](trusting-a-store.md). |
| [A store's meter is checked against the nodes](checking-a-stores-meter.md) | Yes. |
| [What a store is trusted for](trusting-a-store.md) | Yes. |
| [Curtailments, shedding and protected jobs](curtailment.md) | Yes, but for the ramps' lengths, which the next entry replaces. |
| [A movement uses the budget that is in force](losses-to-an-equal-cap.md) | Yes. |
| [A curtailment of a source holds through the loss of another](a-curtailed-source.md) | Yes. |
| [One answer to what a node may draw](what-a-node-may-draw.md) | Yes. |
| [A search for passed limits](a-search-for-passed-limits.md) | Yes. |
| [Jobs that a curtailment holds](jobs-that-a-curtailment-holds.md) | Yes. |
| [Three mechanisms that did not know of protected jobs](protected-under-lids-and-corridors.md) | Yes, but for the loans of sealed nodes, which the next entry replaces. |
| [A sealed node goes on from its guard](a-sealed-node-goes-on-from-its-guard.md) | Yes. |
| [Moving ceilings and shares on a sealed site](moving-watts-on-a-sealed-site.md) | Yes. |
| [A review of the boosts in a cover](review-of-the-covers-boosts.md) | Yes. |

## The queue and placement

| decision | holds |
|---|---|
| [Large jobs must start, and nobody knows when the small ones end](keeping-room.md) | Yes. |
| [The room that a preemption was for is stored](nominated-room.md) | Yes. |
| [Few nodes a job, on a site that stays full](placement-under-churn.md) | Yes. |
| [A job of 16 accelerators was spread over three empty racks](packing-into-racks.md) | Yes. |
| [`--cpus 4000 --mem 900T` was accepted and placed](demands-of-a-job.md) | Yes. |
| [A dependency is split into jobs and arrays, and its outcome is passed on in bounded steps](dependencies.md) | Yes. |
| [Bad nodes eat the queue, and dead ones hold it](bad-and-dead-nodes.md) | In part. [Witnesses](witnesses.md) now renew a task's deadline. |
| [Witnesses let a job outlive both a dead node and dead controllers](witnesses.md) | Yes. |
| [A failed job keeps its room, and has spares](restarts-in-place.md) | Yes. |
| [Where a restart's time goes](where-a-restarts-time-goes.md) | Yes. |
| [Earlier figures of failures](earlier-figures-of-failures.md) | No. The results have the present ones. |
| [Teams have guarantees, and borrowed work is slowed first](guarantees.md) | Yes. |
| [A queue that settles](a-queue-that-settles.md) | Yes. |
| [A user sees their own projects](privacy.md) | Yes. |
| [The watts that are really there for a new job](watts-that-are-really-there.md) | Yes, but for silent nodes, which the next entry has. |
| [The cap comes before the least level](the-cap-comes-before-the-least-level.md) | Yes. |

## Running tasks

| decision | holds |
|---|---|
| [Who owns a job's processes?](task-supervisors.md) | Yes. |
| [A stop goes to the command first, and then down the tree](a-stop-goes-down-the-tree.md) | Yes. |
| [The supervisor gives notice of every stop](notice-before-a-stop.md) | Yes, but for how an exit is judged. |
| [One function decides an attempt's outcome](one-outcome-from-facts.md) | Yes. |
| [A hang is a lull in which work would have shown](hangs.md) | Yes, but no set-up is ended. |
| [A leader ends an attempt only on what it has watched](what-a-new-leader-knows.md) | Yes. |
| [The giant's restart has a floor of a span and a half](the-giants-restart.md) | Yes. |
| [A gang starts at a barrier, and its supervisors count the limit](gangs-start-at-a-barrier.md) | Yes. |
| [An attempt's outcome is one function of its dated ends](outcome-from-facts.md) | Yes. |
| [Tasks are contained by cgroups, and a node says what it lacks](containment-by-cgroups.md) | Yes. |
| [A task has its own cards, shared memory and variables](a-task-has-its-own-cards-and-memory.md) | Yes. |
| [Jobs from images](images.md) | Yes. |
| [runc only makes the namespace](runc-only-makes-the-namespace.md) | Yes. It replaces how runc starts the command in the entry above. |
| [Shells, ports and MPI go through the task's supervisor](sessions.md) | Yes. |
| [A launcher asks after its command by name](launching-by-name.md) | Yes. It replaces the launcher's watch and the rule for idleness in the entry above. |
| [The kernel kills a task whose keepers all die](dead-mans-switch.md) | Yes. |
| [Holding a task's processes, and keeping users apart](task-containment.md) | In part. [A later one](containment-by-cgroups.md) changed it. |
| [Health checks hold a task's end back, and a job gets a home, its program and its logs](prolog-home-and-logs.md) | Yes. |

## Accelerators

| decision | holds |
|---|---|
| [When is a lowered limit known to be down?](guard-read-back.md) | Yes. |
| [A guard whose calls block, and cards that go bad](guard-blocking-calls.md) | Yes. |
| [Writing limits side by side](writes-side-by-side.md) | Yes. |
| [A card's health comes from the driver](health-from-the-driver.md) | Yes. |
| [An idle card's draw was assumed, and could be over its floor](idle-cards.md) | Yes. |
| [The filler has a process of its own, and a context only while it burns](filler-in-its-own-process.md) | Yes. |
| [Power smoothing delayed a floor, and took over the site's own](power-smoothing.md) | Yes. |

## Beside Slurm and Kubernetes

| decision | holds |
|---|---|
| [Other schedulers' jobs are admitted at their real placement](admitting-a-real-placement.md) | In part. [A later one](every-placement-has-watts.md) changed it. |
| [A workload is passed only if every placement has watts](every-placement-has-watts.md) | In part. [A later one](pods-are-placed-at-a-gate.md) changed it. |
| [Each pod of a workload is placed at a gate](pods-are-placed-at-a-gate.md) | Yes. |
| [Governing jobs that another scheduler starts](adopting.md) | In part. [A later one](admitting-a-real-placement.md) changed it. |
| [Telling Slurm what splay knows](telling-slurm.md) | In part. [A later one](admitting-a-real-placement.md) changed it. |

## The log, restores and upgrades

| decision | holds |
|---|---|
| [A state that can be read and saved without stopping Raft](replicated-state.md) | Yes. |
| [What waits for the disk](raft-disk.md) | Yes. |
| [Nothing long on Raft's loop](raft-loop.md) | Yes. |
| [Rejoining with a disk that may be empty or old](rejoining.md) | Yes. |
| [No decision goes by one machine's wall clock](site-clock.md) | Yes. |
| [A restart follows the state](restart-follows-the-state.md) | Yes. |
| [Restores, second foundings and second clusters](restores-and-second-clusters.md) | Yes. |
| [Controllers that all come back from images](rolled-back-controllers.md) | Yes. |
| [The cluster's version](cluster-version.md) | Yes. |
| [What went with 0.3.0 and 0.4.0](retiring-old-releases.md) | Yes. |
| [Format 6, and the upgrade from 0.6.0](format-6.md) | Yes. |

## Credentials

| decision | holds |
|---|---|
| [The operator names the nodes, the founding makes the first token, and a raise needs a ticket](credentials.md) | In part. [A later one](limits-under-challenge.md) changed it. |
| [Rotating the cluster's key](key-rotation.md) | Yes. |
| [Users' secrets](secrets.md) | Yes. |
| [Who renews a sign-in](sign-in.md) | Yes. |
| [Who owns a name, and when a right ends](who-owns-a-name.md) | Yes. |

## The API and its clients

| decision | holds |
|---|---|
| [What a client can know after a failure](api-and-client.md) | Yes. |
| [A late copy of a change undid a later one](late-copies.md) | Yes, but calls with no ticket are no longer dated. |
| [Every change is ordered unless it says why not](every-change-is-ordered.md) | Yes. |
| [One caller must not stop the rest](one-caller.md) | Yes. |
| [Readers take turns](readers-take-turns.md) | Yes. |
| [Reads that keep up](reads-at-scale.md) | Yes. |
| [The Python client speaks JSON with the standard library](python-client.md) | Yes. |
| [The dashboard: signing in, and what a job's page draws](dashboard.md) | Yes. |
| [The dashboard's nodes and history](dashboard-nodes-and-history.md) | Yes. |

## Plans, history and bills

| decision | holds |
|---|---|
| [A bill is measured joules and the time that was not measured](bills-say-what-was-not-measured.md) | Yes. |
| [A job says what it lost, but nobody has seen it run at full speed](what-the-cap-cost.md) | Yes. |
| [Planning a site: how many accelerators fit](planning.md) | Yes. |
| [The history is a set of growing pages in SQLite, which the controllers merge](history-store.md) | Yes. |
| [The grid's report is judged as it is recorded, and says what it does not know](grid-report.md) | Yes. |
| [Events](events.md) | Yes. |
| [Usage by month](usage.md) | Yes. |

## Scale

| decision | holds |
|---|---|
| [From 2,000 nodes to 50,000](scale.md) | Yes. |
| [Does a gigawatt site work as it is really built?](a-gigawatt-site.md) | Yes. |
| [What a sealed feeder no longer does, and a cheaper lab](a-sealed-feeder-does-less.md) | Yes. |
| [Standing nodes](standing-nodes.md) | Yes, on sealed sites of 4,000 nodes or more. Allocations by jobs are not built. |
| [What the servers cost at 125,000 nodes](the-servers-cost-at-full-size.md) | Yes. An allocator is still far from 40,000 nodes a core. |
| [What an allocator spends on a standing site](what-an-allocator-spends.md) | Yes. It takes over twice the limit of its system calls and coding. |
| [Backing off on a standing site](backing-off.md) | Yes. |
| [Leave from any server](leave-from-any-server.md) | Yes. |
| [Tallies in place of scans, in the leader and the state](running-tallies.md) | Yes. |
| [Bounding each turn of the state by effort](effort-in-each-turn.md) | Yes. |
| [What the lab lacked for the full site](rehearsing-the-full-site.md) | Yes. |
| [The full site on one machine, and stalls that were seen once](the-full-site-on-one-machine.md) | Yes. |
| [Where does the time go at scale, and what would meet the targets?](what-leases-cost-at-scale.md) | The profiles of a request and of an agent are flat. The state's loop needs only one tally. |
| [Fewer messages, or a tier of allocators](allocator-tier.md) | Yes. |
| [Sockets read on a beat, or a wake-up for each datagram](lease-beat.md) | Yes. |
| [How does a long message cross an ordinary network?](datagrams-under-1400-bytes.md) | Yes. |
| [Fitting an agent and its guard into 2% of a core](agent-cpu.md) | Yes. |
| [What goes on the wire, and who watches the guard](live-transport.md) | In part. [A later one](datagrams-under-1400-bytes.md) changed it. |
| [The full site, live](the-full-site-live.md) | Yes. |
| [Where the time goes at full size](where-the-time-goes.md) | Yes. |
| [Where the time goes at full size, with the faults at peak](where-the-time-goes-at-peak.md) | Yes. |
| [Three releases, timed in turn](three-releases-timed-in-turn.md) | Yes. One machine does not carry 50,000 live nodes through a giant's start. |

## Testing and shipping

| decision | holds |
|---|---|
| [The fault search](fault-search.md) | Yes. |
| [A model check of the allocations](model-check.md) | Yes. |
| [The independent check](independent-check.md) | Yes. |
| [The last check](the-last-check.md) | Yes. |
| [The record against every promise](the-record-against-every-promise.md) | Yes. |
| [The record at c311bf92](the-record-at-c311bf92.md) | No. A later tester found three of its eased checks unwarranted. |
| [The record at f390a6ce](the-record-at-f390a6ce.md) | Yes. |
| [What the fixes since 11724a18 cost](what-the-last-fixes-cost.md) | Yes. |
| [Figures of earlier commits](figures-of-earlier-commits.md) | It keeps what left the results pages when they were measured again. |
| [The record at 710191cf](the-record-at-710191cf.md) | Yes. The bugs under P45 and P141 have been mended since. |
| [The record at 496e398e](the-record-at-496e398e.md) | Yes. |
| [Fixes that were built and set aside](fixes-that-await-their-tests.md) | Yes. |
| [The tests that the fixes since 18f9e967 eased](changed-tests.md) | Yes. |
| [The tests that the fixes since d0e2b04d changed](changed-tests-of-format-6.md) | Yes. |
| [The tests that the speed work since 04f0fd4d changed](changed-tests-of-the-speed-work.md) | Yes. |
| [Four proofs stood, and eighteen did not](limits-under-challenge.md) | Yes. |
| [What cannot be mended while the last release's manual holds](limits-of-compatibility.md) | In part. [A later one](limits-under-challenge.md#six-proofs-from-compatibility) changed it. |
| [Tests that fail by chance](flaky-tests.md) | Yes. |
| [Quick tests, and CI side by side](quick-tests.md) | Yes. |
| [Digests that pin behaviour](digests.md) | Yes. |
| [Running 2,000 agents faster than real time, and the same way twice](virtual-time.md) | Yes. |
| [A plant with cards like real ones](rough-plant.md) | Yes. |
| [How do real agents reach a simulated plant?](live-plant.md) | Yes. |
| [What a job's failure costs](measuring-failures.md) | Yes. |
| [A meter that keeps up](summing-meter.md) | Yes. |
| [Keeping the simulation out of the daemons](layers.md) | Yes. |
| [One table of bounds](one-table-of-bounds.md) | Yes. |
| [A stranger's reading](a-strangers-reading.md) | Yes. A new bound took six files, where the aim is five. |
| [A newcomer's trial](a-newcomers-trial.md) | Yes. A site was installed from the manual alone, with seven stumbles. |
| [How far the state can be split](splitting-the-state.md) | Yes. |
| [The baseline: v0.1.0](baseline.md) | Yes. |
| [Packages for Debian, and a release for arm64](packages.md) | Yes. |
