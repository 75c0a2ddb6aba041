# The record against every promise

An independent tester (a model) recorded b0a41148 under load and faults, and checked the records against the project's 149 promises. Another had done so for dfd51c8e. The new records show no lost job and no attempt that ran twice. Some checks raised alarms, which are all listed below. A script found one small bug, which is now fixed. The order of the queue is still in doubt.

## The method

The harness runs real controllers, allocators and 16 agents as separate processes, each in its own network namespace. Half of the nodes have simulated cards, and half have a mock of NVIDIA's library. It kills, freezes, cuts off and restarts them while clients submit jobs and change caps, wirings and curtailments. Some calls arrive late, or twice. It records every call, answer, task, lease and limit, and a checker that imports nothing of splay's judges that record.

| run | kind | calls | tasks | faults |
|---|---|---|---|---|
| 1 | calm, with limits that bind | 17,811 | 409 | 0 |
| 2 | a storm on five controllers and the nodes | 15,301 | 265 | 91 |
| 3 | one server at fault at a time | 18,982 | 335 | 20 |
| 4 | faults of nodes and cards, with limits that bind | 18,840 | 377 | 51 |
| 5 | a storm on three controllers and the nodes, with limits that bind | 14,808 | 358 | 93 |

That makes 85,742 calls, 1,744 tasks and 255 faults. Each run had about two minutes of load, on three cores of a crowded machine. The twelve earlier runs had 243,962 calls, 5,007 tasks and 648 faults.

Three runs of f8e3f3fb were discarded. A node with no cgroups now refuses jobs unless its settings allow that, so half of the nodes started none, and too many were set aside. Two further runs were stopped as they began, to add the like setting for processors. No check was changed.

To show that the checker can fail, the record of run 1 was falsified in 57 ways, one at a time. The checker caught 55. That calm record has nothing for the other two to break, which are a false age and a passed quota, and both were caught in the record of run 2. A false draw beside an offer of flex was caught in run 1, but not in run 2, a storm, where offers near faults are not judged.

The earlier runs led to two bugs: [a down source lifted its racks' orders](bugs/a-down-source-lifted-its-racks-orders.md), and a job started under a cap that was below the floors. Their scripts pass on b0a41148. So do the two scripts of [the later rule for down sources](bugs/a-down-source-needed-one-rule.md), and that of [an agent's start in a sealed rack](bugs/an-agents-start-floored-its-rack.md). Each was run once there, and passed once more on b5eb70d9. No commit after b0a41148 was recorded.

## The alarms

- **A new node's floor.** In run 4 a feeder's floors and grants passed its cap by up to 655 W for 0.14 s, about 1.7 s after a node had enrolled. That sum counts the new node's floor of 2,600 W, for which the check allows a recount of 1.5 s. The new node had lost its power before it got any lease, and a neighbour's agent was dead. The true draw stayed under the cap. The floor was probably not yet reserved, but the record cannot show that, and the case was not repeated.
- **A refused machine.** In run 4 the draw beneath a busway passed a curtailment by about 450 W for 1.2 s. That counts 1,560 W of a machine that was switched on although its enrolment had been refused. The enrolled nodes kept the order, which was never called met.
- **A late command.** In run 2 a command began 1.9 s after all the controllers had been killed. Its job had been admitted, and its prolog had run, while there was a majority. Why it began so long after its prolog is not known.
- **A limit's cap.** In run 2 a stale read just after an outage showed a busway's cap at its floors, where a curtailment that ended during the outage had put it. The next read, 0.4 s later, was right.
- **A protected job.** In run 3 a job that the wiring could never power was still queued at the end, and said why. A replay showed that such a job is refused while no limit is lowered, and is accepted while one is, as the code intends. Its failure after 24 hours was not awaited.
- **Code 126.** In runs 1 and 2, 44 jobs failed with that code. The harness had yet to let its nodes run a job whose processors they cannot limit, and the logs that were read say so.

Run 5 raised no alarm.

## The new bug, and a doubt

Since 92fdc3c9, a node can be set aside for one user alone. That leaves no event and shows no time of return, and the `splay drain --undo` that ends it leaves no event either. A script showed it in both of two runs of f8e3f3fb, and passes without its trigger and on 18f9e967. It was fixed in b5eb70d9, where the script passes.

An array's later job has now started before an earlier one in three records. In the latest, curtailments were holding the earlier one. Two scripts that ended a curtailment just before a like job came did not reproduce it.

## The checks that had been eased

The earlier tester eased or dropped these checks of the harness that it started from. The verdicts are the later tester's, and come from reading the changes beside the manual.

| change | verdict |
|---|---|
| The controllers' backups need not be equal. | The old form cannot work, since backups are now always encrypted. But it was dropped where it could have decrypted them, so whole states are no longer compared. |
| A read that is stale only for want of the leader need not state an age. | This is not warranted. The API says that the age is unset only if the controller has had no majority since it started, so either the answer or that text is wrong. |
| No grace is due after `cancel --now`, or a curtailment at short notice. | The manual warrants both. The check is wider than it need be, since it excuses a preemptible job beside any curtailment with a deadline. |
| `cancel --now` may add a second `job.cancelled` event. | This is warranted, since it is a second acknowledged change. |
| A bill may state a gap, and has 3 s of slack in runs with failing cards. | The gap is warranted. The slack is not, since unmeasured time is to be stated, and it applies to jobs on sound cards too. |
| An agent may exit if it is revoked, is refused a floor, or can open no card. | This is warranted, since each is a stated refusal and no crash. |
| A job with no cards may start under any cap. | This is warranted, except where it wakes an idle node whose floor is lent. That start is now unchecked, though the draw still is checked. |
| A node that is itself at fault may lose its lease. | This is warranted, since the promise is about a server's faults. |
| A limit that is down may show its hard figure as its cap. | This is too wide. It skips every read of such a limit, although one that still carries a node must keep its cap. Only the scripts cover that. |
| Watts are not judged for 2 s after a card fails, or until 4 s after a fault that overlaps that. | Some allowance is warranted, since a failure takes a second to notice. This one excuses an excess of any size, and not only that card's. |

## The table

Of the promises, 79 held, 1 remained in doubt and 69 were not judged. A verdict of "held" covers only what its note says, and most are partial. In the column of runs, "both" means that a check of that promise applied in the new runs too. The 10 verdicts marked "earlier only" rest on the earlier tester's judgement of dfd51c8e alone, since no check that applied in the new runs names them.

| promise | verdict | runs | note |
|---|---|---|---|
| Grants within the cap | held, with an alarm | both | Leases, allocations and mock limits were checked against the site's and the feeders' caps, and no lease passed 500 ms. See the alarm on a new node's floor. |
| Acknowledged jobs are kept | held | both | Every acknowledged job was kept and ended. |
| No admission over budget | held, after a fix, with an alarm | both | The script of the start under the floors now passes. Nothing was acknowledged with no majority. See the alarm on a late command. |
| The bound on the swing | not judged |  | It needs a fleet of long, steady jobs. |
| Fresh or marked reads of grants | held | both | With no majority, every read of grants and offsets was marked stale. |
| Late telemetry | not judged |  | It needs a fleet of long, steady jobs. |
| Locks on harmonics | not judged |  | It needs a fleet of long, steady jobs. |
| Overlapping grants in a failover | held | earlier only | Grants and the true draw were checked through failovers, on 16 nodes only. |
| The brief's whole fleet | not judged |  | It needs a far larger site or load. |
| Site and feeder caps under faults | held, with an alarm | both | See the alarm on a new node's floor. There were no restores and no skewed clocks. |
| A borrower that is cut off | held | both | It was timed on simulated nodes. Mock cards were only seen to settle. |
| A dead agent or guard | held | earlier only | The caps held through killed and frozen agents and killed guards. The backstop was not timed. |
| Draw within the grants | held | both | The draw was checked against the grants and the caps. |
| Ratings | held | both | Only the ratio was checked, in one run. |
| Setting a cap | held | both | A cap that was called in force was so. Its delay was not judged. |
| When a cut counts as in force | held, after a fix | both | The scripts of down sources now pass. Cuts held beside lost and hung cards, but no card in the records ignored its limit. |
| Leases with one server at fault | held | both | No lease lapsed with one server at fault. In the earlier runs one lapsed for 0.1 s with no fault, at a load average near 100, which was not reproduced. |
| Life with no majority | held | both | The earlier runs checked it 232 times, once for each node in each outage. |
| The outage cap | held | both | The earlier runs had 11 outages under an outage cap. |
| Allocations after a reboot | not judged |  | Reboots and silent nodes were in the load, but no check looks at this. |
| Counting silent nodes | not judged |  | Reboots and silent nodes were in the load, but no check looks at this. |
| Resting feeders | held | earlier only | Only the cap was checked, under delay and in a rolling restart. |
| Pooled feeders | held | earlier only | No feeder passed its cap. |
| Lending idle floors | held | both | The true draw fitted the caps. |
| Floors that do not fit, and lock-outs | held | both | Floors were refused, and lock-outs and unlocks kept the caps. |
| Power priorities | not judged |  | It needs a fleet of long, steady jobs. |
| Named limits | held, after a fix | both | The scripts of down sources now pass. Racks, busways and sources held after each stated loss. |
| Applying a wiring | held | both | A wiring that was said to hold did, and a wrong one was refused. Timing was not judged. |
| Enrolment against the wiring | not judged |  | It was not tried. |
| Lowering a named limit | held, after a fix | both | The scripts of down sources now pass. Orders outlasted later files. |
| The reserve of redundant sources | held | both | The evidence is thin, since grants were seldom in the reserve. |
| Limits' meters | not judged |  | The site had no meters. |
| Nodes' meters | not judged |  | The site had no meters. |
| Meeting a curtailment | held, after a fix, with an alarm | both | The scripts of down sources now pass. An order that was said to be short, or was given during a server's fault in a storm, counts only once it is called met. See the alarm on a refused machine. |
| The order of shedding | held | both | Every shed job was preemptible. The order and the need were not judged. |
| A curtailment's ramp | not judged |  | It needs a fleet of long, steady jobs. |
| Curtailing with no controllers | held | both | It was judged by the draw. |
| What flex offers | held, after a fix | both | Only the offer for one second was checked. The earlier tester saw flex omit nodes beneath a down source, and that case was not asked of flex again. |
| Protected jobs | held | both | None was delayed, but few offsets were ordered at all. Speed was not judged. |
| Curtailments' keys and OpenADR | held | both | Only the keys were checked. |
| The swing under faults | not judged |  | It needs a fleet of long, steady jobs. |
| A set swing budget | not judged |  | It needs a fleet of long, steady jobs. |
| Reporting the swing | not judged |  | It needs a fleet of long, steady jobs. |
| Ballast in shared pauses | not judged |  | It needs a fleet of long, steady jobs. |
| Ballast's bounds and bills | not judged |  | It needs a fleet of long, steady jobs. |
| Readiness for a stall | not judged |  | It needs a fleet of long, steady jobs. |
| The pace of rises | not judged |  | It needs a fleet of long, steady jobs. |
| No throttling on the site's total | not judged |  | It needs a fleet of long, steady jobs. |
| Spreading a cohort | not judged |  | It needs a fleet of long, steady jobs. |
| The cost of breaking a lock | not judged |  | It needs a fleet of long, steady jobs. |
| Reporting coherence | not judged |  | It needs a fleet of long, steady jobs. |
| Automatic sealing | not judged |  | No recorded site was sealed. |
| A guaranteed swing | not judged |  | No recorded site was sealed. |
| Grid limits' number and windows | held | both | Only the bounds of a window were checked. |
| The hook's calls | not judged |  | It was not tried. |
| The hook's socket | not judged |  | It was not tried. |
| Jobs on most disks | held | both | A minority had old and empty disks. These kills lose no unsynced writes. |
| Keeping finished jobs | not judged |  | It needs a far larger site or load. |
| Every job runs or ends | held, with an alarm | both | Where limits bind, the harness cancels the queue at the end. See the alarm on a protected job. |
| No two attempts at once | held | both | The load had fencing, removals and timed requeueing. |
| Jobs' keys and whole arrays | held | both | Keys were repeated, and arrays were checked whole. |
| The least level at admission | held, after a fix | both | The script of the start under the floors now passes. This check leaves out named limits and failed cards. |
| Measured jobs | not judged |  | It needs a fleet of long, steady jobs. |
| Cuts stop no job | held | both | No job that was not preemptible was stopped without a cause. |
| The order of the queue | in doubt | both | An array's later job started before an earlier one twice in the earlier runs, and once more, by 14 s, in a discarded run. It was not reproduced. Fair shares were not judged. |
| Room kept for the next job | not judged |  | The record cannot tell kept room from other waits. |
| Preemption | held | both | Only who may be a victim was checked. |
| Users' quotas | held | both | No start passed a quota. |
| A gang's shape | held | both | The shapes of gangs were checked. |
| Constraints on placement | held | both | Leaves, lists of nodes and exclusions were checked, but no segments. |
| Processors and memory | held | both | Only reserved processors were checked. |
| Dependencies, delays and holds | held | both | Operators' holds and arrays' limits were checked too. |
| Reasons for waiting | held | both | The first word of each waiting job's reason was checked. Slowed jobs were not judged. |
| Setting bad nodes aside | held | both | Only the bound of a third, drains and the back-off were checked. |
| Jobs on silent nodes | held | both | No node that still called was removed. |
| Fencing | held | earlier only | No heard node was fenced. |
| The size of the queue | held | both | Only one job's limits were checked. The queue was never full. |
| A task's command and variables | held | both | The variables and the port were checked. |
| Ranks begin together | held | both | No rank began before every prolog had passed. |
| Exit codes and lost tasks | held, with an alarm | both | See the alarm on code 126. Code 127 was not tried. |
| Time limits | held | both | Overruns were judged only outside outages. |
| Stopping a job | held | both | Grace periods and immediate cancellations were checked. |
| Jobs through an agent's restart | held | both | No disk was full. |
| Keeping tasks' output | not judged |  | It was not tried. |
| Containment | held | both | Ids were private, and no card was shared. The agents had no cgroups. |
| Prologs and epilogs | held | both | The order of scripts and tasks was checked. |
| Bills | held | both | Bills kept their upper and lower bounds, and never fell. |
| Consistency of reads | held, with an alarm | both | Jobs, caps, quotas, limits, wirings, sources, drains and tokens were checked. See the alarm on a limit's cap. |
| Pages of grants | held | both | Pages were checked against the site's cap. |
| Reads at a lagging controller | held | both | No acknowledged job was said not to exist. |
| Late and repeated calls | held | both | Late calls of 11 kinds and late copies were sent. The earlier tester broke 18f9e967 with the same load. |
| Protocols and refusals | held, with an alarm | both | Only JSON was used. See the alarm on a limit's cap. |
| Callers' limits | held | both | Only the length of a name was checked. |
| Many readers | not judged |  | It needs a far larger site or load. |
| The client libraries | not judged |  | The load is plain JSON and the command line. |
| The command line's exit codes | held | earlier only | Codes 0 to 4 were checked for three commands. |
| The command line's settings | not judged |  | It was not tried. |
| Wrong configuration | not judged |  | It was not tried. |
| Voting after a restart | held | both | All rejoined and agreed. |
| Controllers' bad disks | held | earlier only | Only slow syncs and emptied disks were tried. |
| Changing the controllers | held | earlier only | Restarts and replacements were tried. |
| Superseded controllers | not judged |  | It was not tried. |
| Backups with no majority | not judged |  | No backup was restored. |
| A restored cluster waits | not judged |  | No backup was restored. |
| Newer work after a restore | not judged |  | No backup was restored. |
| Confirming the caps | not judged |  | No backup was restored. |
| Rolling upgrades | held | earlier only | There was one rolling upgrade from 18f9e967 under load. |
| Going back from an upgrade | not judged |  | It was not tried. |
| The Debian package | not judged |  | It was not tried. |
| Encryption and tokens | held | both | Only the need for a token was checked. |
| Roles | held | both | Users, viewers, the facility and revoked nodes were checked. |
| Tokens' lifetimes | held | both | Only an enrol token's day was checked. |
| Revoked tokens | held | both | Submissions were judged from 2.1 s after the revocation. |
| Rotating the key | not judged |  | It was not tried. |
| Rereading credentials | not judged |  | It was not tried. |
| Bad accelerators get no job | held | both | Lost and hung cards got no job, and were named. There was no overdraw and no Xid. |
| Bad accelerators' watts | held | earlier only | Limits held with stuck cards, from 2 s after the failure. |
| An agent's checks of its hardware | not judged |  | It was not tried. |
| Flooring at boot | not judged |  | It was not tried. |
| Calibration | not judged |  | It was not tried. |
| Removing the limits | not judged |  | It was not tried. |
| Shadowing and adopting | not judged |  | There were no adopted jobs, and no Slurm or Kubernetes. |
| Adopted jobs' watts | not judged |  | There were no adopted jobs, and no Slurm or Kubernetes. |
| Slurm's gate | not judged |  | There were no adopted jobs, and no Slurm or Kubernetes. |
| Slurm while splay is down | not judged |  | There were no adopted jobs, and no Slurm or Kubernetes. |
| Shedding in Slurm and Kueue | not judged |  | There were no adopted jobs, and no Slurm or Kubernetes. |
| Holding Slurm's faulty nodes | not judged |  | There were no adopted jobs, and no Slurm or Kubernetes. |
| Admission in Kueue | not judged |  | There were no adopted jobs, and no Slurm or Kubernetes. |
| Schedulers' reservations | not judged |  | There were no adopted jobs, and no Slurm or Kubernetes. |
| The history of the draw | held | both | Only the naming of gaps was checked. |
| The report for the grid | held | both | It listed the curtailments and outages, and none that it called kept was passed by 2% for 0.4 s. |
| The history through failures | held | both | All controllers gave one history. |
| Events | held, after a fix | both | The records held. A node that was set aside for one user left no event until b5eb70d9. |
| Usage | held | both | No month ended, and CSV was not read. |
| Readiness and metrics | held | both | Readiness was checked, but not the metrics. |
| Alerts | not judged |  | It was not tried. |
| The dashboard | not judged |  | It was not tried. |
| The demonstration cluster | not judged |  | It is no part of a record. |
| Replaying a simulation | not judged |  | It is no part of a record. |
| The simulator's verdicts | not judged |  | It is no part of a record. |
| Analysing logs | not judged |  | It is no part of a record. |
| Planning capacity | not judged |  | It is no part of a record. |
| Published goodput | not judged |  | It is no part of a record. |
| Published swings | not judged |  | It is no part of a record. |
| Published density | not judged |  | It is no part of a record. |
| Published sealed scenarios | not judged |  | It is no part of a record. |
| Published live faults | not judged |  | It is no part of a record. |
| Published live scale | not judged |  | It is no part of a record. |
| The largest site | not judged |  | It needs a far larger site or load. |
