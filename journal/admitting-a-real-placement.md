# Other schedulers' jobs are admitted at their real placement

This replaces the design of `telling-slurm.md`, `bugs/holds-that-cannot-choose.md` and the entries on licences, loans and openings.

## The problem

splay counted accelerators before Slurm had chosen nodes. `job_submit.lua` (446 lines) predicted the placement, and the service steered Slurm with six reservations, loans of licences and openings of 5 s. Fourteen open bugs came from that, seven of which started jobs over the budget. Only Slurm 22.05 had been tried. On 25.11 a reservation of no licences is refused, and a job of 24 accelerators then started under a cap that powers 17. Twelve of the 18 tests failed on 26.05.

## The design

**The applier decides.** The invariant is that no accelerator is admitted unless each cap over it could keep all its admitted ones at the least level. `Task.Unadmitted` stores which accelerators have no watts counted, and `Task.Ceiling` limits a task that uses any. `TestSearchForAnAdmissionOverBudget` searches for a breach, with late plans, silent nodes, cuts and gangs that change shape. It catches three planted bugs.

**One call reserves.** A scheduler repeats its whole line of claims. The leader merges it with its own queue's front job and the waiting adopted jobs, asks the ramp, and proposes reservations, which the applier checks again. Only granted reservations are stored, and they hold no time: they end when the scheduler says so, or when the leader has not heard from it for a minute.

**Slurm waits in `PrologSlurmctld`.** A trial on 22.05.8 had shown that the hook sees the exact placement (4 and 1 accelerators for `-N2 --gpus=5`), that 96 jobs can wait there for 150 s with no node drained, and that the wait uses no time limit but counts as running time.

## Options

None of the losers below was built, so their costs are reasoned and not measured.

| question | chosen | not chosen |
|---|---|---|
| What does a job that does not fit get? | What would be left with every admitted job at its peak. | Its floor always. A pilot with no connector would then hold a job of 24 at its floor on an empty site whose cap powers 17. A low priority moves a limit by only 0.2 of peak. |
| What is admitted? | Accelerators. | Whole jobs. One replaced pod would floor a running gang, and the watts of a pod that has ended would stay counted. |
| Who calls? | The service, for all waiting jobs. The gate is a shell that reads a pipe. | The gate itself. Prologs that start together would race for their order, and each waiting job would keep a Go process on the host of `slurmctld`. |
| What does a refusal do? | Nothing: the gate never fails. The service requeues. | A failed prolog holds a batch job unless `nohold_on_prolog_fail` is set, and kills an interactive one. |
| Who may be shed? | Jobs with a negative priority, or that are preemptible by their partition. | Every job with `Requeue=1`. That is Slurm's default, so a cut would kill work that nobody had offered. |
| Hierarchical resources of 25.11 | | They count by node, and a count cannot be changed without a reconfiguration. |

## Figures

All are from real Slurms with simulated accelerators, one run each, on a machine that was busy with other work. Swing, ballast and the slowest job were not measured.

| 1,000 jobs of one accelerator, on 40 of which the cap powers 34 | Slurm 22.05 | splay's queue |
|---|---|---|
| jobs of 10 s and a wide swing budget: goodput, and time for all | 0.7496, 322 s | 0.7504, 313 s |
| jobs of 3 s and the default budget, so the ramp binds | 0.9044, 311 s | 0.8977, 283 s |

The second row misses the aim of 0.005. Slurm's jobs are faster there, probably because fewer run at once: each spends a larger part of its short life being launched. No job started more than 0.26 s before an earlier one in either run.

A job of 16 accelerators among 80 small ones was passed by 5 of them while waiting jobs were requeued for it only after 2 s. With 0.5 s it was passed by 2, and waited 11 s in place of 16.

On 26.05 a job with a limit of one minute waited 130 s at the gate and then ran, and another was requeued seven times without being held.

## What went wrong

- **Slurm takes a gate that it has killed itself for success.** On 26.05 `scontrol reconfigure` started the waiting job, and the log of 22.05 shows the same call as `slurmctld` stops. The trial had not restarted anything, and the first design assumed that Slurm would simply run the gate again. No script survives SIGKILL. The service now requeues such a job at once, and the applier covers the rest. This is why the applier, and not the gate, must keep the promise.
- `PrologSlurmctld` gets no `SLURM_CONF`. The gate's own `scontrol` failed unseen, since the service let those jobs through. It showed only with the service dead.
- After a restart, Slurm 22.05 started a job that it had placed earlier, and the prolog wrote no note for it. The job is adopted by its processes, and waits until its reservation ends 30 s later if there are no other watts.
- A pod that started just after a cut was not admitted, so nothing was short, and it sat at its floor beside its own reservation. Reserved watts now count towards shedding.
- The review expected about 400 new lines for 1,300 deleted. That was wrong. The Slurm connector went from 1,832 lines to 1,782, and the Kubernetes one from 867 to 971; together they have 5% fewer bytes. Making way, moving, shedding and choosing a feeder are new, and took what the deletions saved. The controllers gained about 1,750 lines.

An independent tester (a model) then found these on real Slurms:

- **A job whose gate is killed is not always started.** On 25.11 and 26.05 it showed as `RUNNING` with the reason `Prolog`, was never launched, and ended as `TIMEOUT` with no output, in 6 runs of 6. A reconfiguration lost each waiting job with `--no-requeue`, and a restart of both daemons lost every waiting job. The pipe that a killed gate leaves is the evidence, and it outlasts the service. The reason alone is not enough, since a site's prolog may be slow.
- The `squeue` of 22.05 has no column `ExcNodes`, and says so only on its standard error. A job that was moved ran on a node that its user had excluded.
- Every partition inherits the cluster's `PreemptMode`, so a cut requeued jobs of the highest tier, which Slurm never preempts.
- `squeue` folds an array's requeued tasks into the row of its unstarted ones. They stayed aside for 10 minutes after the cap was raised.
- An urgent job with a `--constraint` had a job on other nodes requeued every 13 s. The pause now doubles. It begins at 2 s, because with 10 s a large job was once passed by 9 small ones: way had been made on one node, and Slurm was keeping another for it. To end that, the service would have to know which nodes Slurm would give a job.

## Making way for a job that cannot take it

Only Slurm knows whether an urgent job can use a waiting job's nodes. With nothing but a pause that doubled, a waiting job lost its place for ever, at last once in 10 minutes. Worse, the victim was always the last in line, so an urgent job whose `--constraint` ruled that node out was never served.

| option | outcome |
|---|---|
| Count the tries for each node | Rejected by reasoning. Where several urgent jobs are pending, a node that rightly went to another would count against this one, until no node was left for it. |
| Work out Slurm's whole choice: memory, licences, reservations | That is the prediction which this design replaced. |
| Rule nodes out by partitions, lists and features, and count the tries for each waiting job | Chosen. A ruled-out node costs no requeue, and any other three. The count begins again when Slurm's reason for the urgent job changes, or its idle nodes do. |

## Interactive jobs on Slurm 22.05

Its `srun` and `salloc` wait for five times the sum of `SuspendTimeout` and `ResumeTimeout`. Each way round that was tried once on 22.05.8, with `ResumeTimeout=1` and a wait of 15 s or more.

| way | `srun` | `salloc` |
|---|---|---|
| `SuspendTimeout=0`, with which `srun` skips that wait | waited, and ran | gave up |
| Suspend the job at the gate, and resume it when it has watts | lost its processors to another job, and had not ended a minute after it was resumed | ran at once, with no watts |
| **`SuspendTimeout=65533`** | waited, and ran | waited, and ran |

The last is now one of the gate's lines in the manual, and by the formula gives 3.8 days. It also works while splay is down. The manual had advised `ResumeTimeout`, but that also bounds a reboot.

The source of 22.05.9 confirms that the deadline is kept by `srun` and `salloc` themselves, in `_wait_nodes_ready`, so nothing that the gate does can put it off. A whole mend would hold such jobs before they have nodes, by a plugin for submissions. That was not built.

## Named limits beside a real Kueue

The check kept a rack's limit, but its message left out the limit's name, which no unit test had seen. A workload is passed if some free accelerators could be powered, and Kubernetes may choose others. That is now a known issue. None of these was built:

| design | its fault |
|---|---|
| Pass only if every placement could be powered | One spent rack with free accelerators would stop the whole site. |
| A selector for one rack, as for feeders | Every node needs another label, and a workload that is larger than a rack gets none. |
| A webhook on each pod's binding, which sees the real placement | It would mend the row. But every pod of the cluster would wait for splay, and the scheduler may offer a refused node again. |

## The connectors are still larger

These are lines without tests, comments or blanks, in `internal/daemon/hold`, `internal/cli/remote/slurm.go`, `packaging/slurm` and `kubernetes/` without its stand-in kubelet.

| | Slurm | Kubernetes | both | bytes |
|---|---|---|---|---|
| 064e19d | 1,454 | 856 | 2,310 | 81,706 |
| 31155559 | 1,582 | 946 | 2,528 | |
| with one expansion of ranges and one way to update a file | 1,555 | 938 | 2,493 | 83,503 |

The shared expansion at first read only nine digits, where `scontrol` reads 64 bits. So a job on `gpu[010020003004-010020003005]` seemed to have no accelerators, and to need no watts. An independent tester (a model) found it by comparing the two on 309 lists, most of them random: 160 differed. Now they agree on all 307 that Slurm 22.05 takes.

A reading of every line found nothing else dead, and little else written twice. Making way, putting aside, moving and choosing a feeder take 537 lines, and each is behaviour that a test requires. Kueue's own Go types would save about 60 lines, but bring in `controller-runtime` and a newer client. So the connectors could be smaller only by losing a feature.

## What is left

- A node selector names one feeder. A workload that no one feeder can power goes anywhere, and a pod that lands on a spent feeder waits there.
- The line has no backfill: watts that are kept for a large job are idle until it starts, though running jobs use them meanwhile.
- An urgent job preempts for nodes, as Slurm is set to, but waits for watts.
- An interactive job that waits cannot be requeued, so it keeps its nodes.
- The `srun` of 22.05 gives up by a timer of its own, which the gate cannot reach. Letting the job through just before that would keep the session, but would start it without its watts, so the explicit failure stays.
- No `slurmdbd` was run, so priorities by QOS are untested.
