# No decision goes by one machine's wall clock

## The problem

An independent tester (a model) ran copies of the program whose wall clocks were shifted, on real processes.

| trigger | result |
|---|---|
| All three controllers restart, and the one that is two hours ahead is elected. | A curtailment to 6 kW with an hour to run was shown as over, and 16 kW was granted, in 3 runs of 3. Nothing mentioned a clock. |
| A follower is two hours behind. | A token that was listed as expired raised the cap, in 4 runs of 4. |
| A follower is two hours ahead. | It refused a valid token in 15 of 60 commands. |
| A controller is two days ahead. | It issued a token of 2 s for two days. |

The site clock itself runs on monotonic clocks, but it began from the first leader's wall clock. Tokens did not use it at all. Reading the code showed three more faults. A follower served nodes by its own wall clock until the leader's first answer reached it. It dated commands by that clock too. And when a wrong site clock was mended by a restart, an order "for an hour" lost or gained the whole step, as did the running jobs' bills.

## The invariant

While most of the voters' wall clocks are right, or the nodes remember the last site clock, a restart makes no curtailment begin later or end sooner, no token last longer, and no job begin sooner than was ordered. It holds to within 5 s, and a 250th of the outage for the nodes' drift.

## The options

The median of the voters' clocks settles the case of three controllers with one wrong. The hard part is the rest: one controller, two that differ, or all wrong together. A long outage and a fast clock then look the same. Only the last option was built, so the others have no figures.

| a second opinion from | verdict |
|---|---|
| Nothing: count no time that no controller saw pass, as time limits do. | A site that was down for a day would be curtailed again for all that the order had left. |
| A file that ties the site clock to the machine's boot clock | It is exact after a restart of the process, and useless after a reboot, which is when clocks go wrong. |
| The nodes' wall clocks | They have never needed to be right, and they cannot say how far the old site clock was out. |
| The nodes' copies of the old site clock | **Kept.** Each node counts it on through the outage. That gives the size of the step, outlasts the controllers' reboots and a restore, and costs one field in requests that get no answer. |

With one controller whose wall clock differs from the nodes' memory, the new site clock could start from either. The two histories "right, and then wrong" and "wrong, and then mended" cannot be told apart. Starting from the nodes' time would make a wrong site clock permanent, and need a new command to mend it. So the clock starts from the wall, and the stored dates move by the step, in a `ClockStep`. A time from now keeps its meaning either way. A date is kept by both clocks.

Stepping the site clock under a live leader was not tried. Telemetry, ramps and phases all assume that it is smooth within a term, and a restart of the controllers mends it in seconds.

The wall clocks ride on the pings, which a controller sends before it is ready. So no datagram was added, and a start that is in no doubt waits for nothing: `scenarios/small.json` gives the same `power.csv` as before, byte for byte. A start that is in doubt waits up to 1.5 s for the nodes.

## What failed

`TestClockSearch` sets clocks wrong by 30 s, 2 hours or 10 years, amid the other faults.

- At first a date stood whenever most clocks agreed. With two of three wrong, 11 of the first 40 seeds missed a dated curtailment. A date now stands only if all the voters agree.
- A controller skipped the wait for the nodes when its state had no order that a step could harm. In seed 29 that state came from a disk that had been rolled back, and the controller later led with a clock 30 s ahead. It must now have the whole log first.
- A step of years cannot be covered by both clocks, so the dates move with it. They then had to become times from now, or mending the clock would have left them years away.
- On real processes, a single controller that restarted two hours ahead still lifted a curtailment, since it heard no node in time. The shifted copy took every datagram to be two hours old, and dropped it. A stamp from before the socket was last empty is now ignored. The run also showed what a slow network would do. So when no node speaks, a curtailment that held keeps what it had left: the first option in the table, for this one case.

After those, 200 seeds passed. The search catches four planted bugs.

An independent tester (a model) then tried a restore on real processes. With the controller two hours ahead, a curtailment that had an hour to run was over, in the one run that was made. There were two causes.

- An agent starts afresh when it learns of a restore, and forgets the time. Its requests before that have the old cluster's roster, so they were not served, and nobody read the time in them. It is now taken from those too.
- The restore dates the state by its own machine's clock. By that no order was at stake, so controllers that agreed did not wait for the nodes. Until the cap is confirmed, the orders are now judged as of the backup.

In five restores since, with clocks right, ahead and behind, the curtailment, a token and a job's begin time kept what they had left. Nothing moved when the clocks were right.

## Nodes that are late, and an order that was listed twice

The wait of 1.5 s was too short for the case that matters most. A machine that has just booted may have its network late, and that is also when its clock is wrong. In simulation, with the nodes 10 s late, a lone controller that was two hours ahead skipped a curtailment, and one with a right clock held an ended one again.

| option | verdict |
|---|---|
| Move the dates when the first node that remembers calls, however late. | Not built. Whatever was ordered meanwhile must stay, so every date would need the clock that it was given by. |
| Always wait longer. | Not built. A controller answers nothing until it has the clock, and `splay up` reads before it starts its agents. |
| **Wait 30 s, if a curtailment had yet to end, over 90 s seem to have passed, no other voter is heard, and no node has called.** | Kept. Both cases are right with the nodes 10 and 25 s late. Any node's call ends the longer wait, so after a power cut only a controller that is up before all of its nodes pays for it. |

A step gave a curtailment a second record in the history, whose key has the time of the order. The key could not stay, since of two records with one key the earlier end wins. The order now carries its first date and the number of the last step, and a reader keeps the last record of each.

## The limit, with its proof

A lone controller decides by its disk, its wall clock and what it hears. Take a restart after one second with a clock that is two hours ahead, and a restart after two hours with a right clock. While no node that remembers has called, all three are the same in both. A design that lets the past curtailment go in the second case skips it in the first, and one that keeps it curtails the site again after every long power cut. To wait for ever would leave a site whose nodes are off with no API. So only the length of the wait is a choice.

An independent checker (a model) has since [refuted this](limits-under-challenge.md#a-lone-controllers-clock-and-a-second-logger) for a restart with no reboot, and for nodes that call late. So the bug was opened again.

## A lone controller's boot clock, and a late step

Both of the checker's designs were built, since neither covers the other's case.

| a lone controller's clock is two hours fast, and a curtailment, a token and a job are due in half an hour | before | the boot clock | the late step |
|---|---|---|---|
| The process restarts, and the agents do too. | wrong | **right** | wrong |
| The machine reboots, and the nodes call after 40 s. | wrong | wrong | **right**, 1.5 s after they call |
| The machine reboots, and the agents restart. | wrong | wrong | wrong |

**The boot clock** counts only where no node has spoken, and only for a sole voter. With more voters, the others may have started a newer site clock while this one was stopped. The note is not written while the clock is in doubt, or a second start would take the wrong clock as confirmed.

**The late step** had been set aside because every date would need the clock that it was given by. That guess was wrong. Only a step forward can go unseen for long, and after one, whatever was ordered by the old clock is dated no later than the log's last change, and all else is dated later. Curtailments, tokens and jobs already store when they were ordered, so the step carries one more time, `GivenBy`. The site clock itself does not move. A server keeps the steady time of any node that is over 5 s behind it, and an allocator passes that on in its pongs. The leader starts no job between the first such word and the step.

The last row is the limit that the checker left standing: a reboot, no other source of time, and no node that remembers.

## The doubt outlasts a restart

The doubt was kept in memory. An independent reader (a model) showed in simulation that a second restart lost it: with nodes that called 40 s after that start, a curtailment and a token stayed two hours early, and a job began early. Reading the code showed two more faults of the kind. Nodes that did call within the second start's wait moved every date, even those that the fast clock had given. And if the clock was mended before the second start, those dates stayed two hours late.

| where to keep it | verdict |
|---|---|
| Beside the boot clock's note | Not built. That file is written in the background, so a command could be logged ahead of it. |
| A command of its own, or an empty `ClockStep` | Not built. Each start would wait for one more commit, and an empty step would leave an event of no step. |
| **A field that rides on any command while the state lacks it** | Kept. No command is dated by the new clock ahead of the doubt, and a start that logs nothing needs no record. |

The nodes tell only the sum of the steps, and each start adds an outage that may hold one. What was ordered before the first outage moves by the sum. What was ordered between two moves by a range, since no outage took less than no time. A curtailment's start and a token go by the least of it, and a curtailment's end and a job by the most. `TestOrdersBetweenTwoStartsInDoubtKeepTheirDates` has the clock still fast or mended, and the nodes prompt or late. The older orders are right to 2 s in all four, and the others to within a minute.

## What is left

- A single controller that hears no node that remembers cannot tell a power cut from a fast clock. So after 125 s with its agent stopped too, a curtailment of 50 s held again, where 0.5.0 takes it to be over. The nodes' wall clocks could vouch for the controller's, but only if they were up within its wait, so that was not built.
- A stored doubt is dropped once most nodes are heard. A node that alone remembers the time, and first calls after that and after another restart, moves nothing.
- A late step does not undo what was decided by the wrong clock meanwhile: a token was refused, and a running job is billed for the step.
- With no node that remembers, a single controller that has rebooted believes its own clock for tokens, jobs' times and curtailments to come, unless the log contradicts it. So do two or more that agree.
- A date that has been kept by both clocks stays that much longer when the clock is mended. An operator can end the curtailment.
- Events and the history go by the site clock alone while that is wrong. A job's `--begin` date waits for most of the wall clocks too, so it is late if either is behind.
- `splay recover-token` has no controller to ask, so its hour counts from its own machine's clock. The controllers judge it by the median of theirs, and the refusal gives both times.
- The dashboard's lists of jobs give running and waiting times by the browser's clock.
- A node goes by its own clock for the age of another scheduler's note, and for when to delete the logs of tasks that ended long ago.
- systemd's `time-sync.target` waits for nothing unless a service such as `systemd-time-wait-sync` is enabled. The unit does not pull one in, since a time server that is down would then stop the site. The installation's page names it.

## The rules in detail, as of 0.6.0

If no node remembers the time either, as after a power cut of the whole site, the wall clocks are believed. A site's only controller also counts the time by its machine's boot clock, in `clock.json`. After a reboot it goes by the wall clock, unless that is earlier than the last change in the log. If a curtailment is at stake, it first waits up to 30 s for a node to call. A node that calls later and shows that the clock was fast still moves what was ordered before the reboot. After over 90 s, a curtailment that held as the controller stopped goes on for as long as it had left, so end it if it is over.
