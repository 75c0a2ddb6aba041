# The record at 710191cf

This is the work of an independent tester (a model), which wrote neither splay nor the checkers, and eased no check. Real controllers, allocators and agents ran on mock or simulated accelerators, each in its own network namespace, under load and faults. Checkers that import nothing of splay's judged the record against the 149 promises of 18f9e967. The run took 796 s, with 29,146 calls, 1,242 tasks, 205 faults and 4 restores, on four cores of a machine whose load stood between about 100 and 230. The scenario with a real Prometheus was started by hand beside the others. The record was then falsified in 96 ways, and **94 falsifications were caught**. The two misses, under P20 and P30, had nothing to act on, since the random faults had not made those cases, so neither promise is judged. **Of the promises, 111 held, 5 are broken and 33 were not judged.** Four checks raised an alarm. Three of those stand, and the review of the allowances found two more promises broken in their letter.

## The alarms

- **P45 is broken, by a new bug.** On a sealed site, `splay swing ballast off` does not put the ballast out. It burnt on in all of four further trials, in the longest for the whole two minutes that it was watched. On a site that is not sealed it was out within half a second. The command unseals the site, and each agent then lets its least draws fade slowly (`internal/power/agent/sealed.go`), whether or not ballast is forbidden.
- **P62 is broken.** Two measured jobs grew a few seconds after one agent and a controller had been killed and restarted. The borrowers were queued again, but over 20 s later the job on the *other* node had at most 320 W an accelerator, where the least level is 350 W, while a preemptible job had 450 W. The check failed in all three trials with the restarts, and in neither of two without, though there too a job stayed under 300 W for some seconds. A known issue allows 30 s for a job whose own node has lost its estimate, which this one's had not. The cause was not traced. The feeder's own level was 0.51, so the likeliest is that watts were shifted by a speed curve which was learnt while the job was light. The start itself was within the budget; what fails is the manual's word that every running job keeps the least level.
- **P47 is broken in its letter.** Every controller was lost for 3 s during the ramp to a raised cap, and the nodes rose to their allocations. The check fired at 22.8 kW in a minute, under a budget of 20 kW, and the whole rise was 32.1 kW. The manual does not judge the swing of a minute in which all nodes lost their leases, but the promise about rises makes no such exception.
- **The alarm under P130 and P131 was the checker's mistake.** The report was asked for half a second after an outage had ended, and its period ends 3 s before the call. It listed the gap up to the end of that period, and the checker wanted more.

## Verdicts on the earlier tester's allowances

1. **P73, four reasons that were skipped: it was not warranted, and is no longer needed.** The promise was rightly marked broken then. The manual now lists all four. I checked all 2,790 reasons against its list with no exemption, and each was in it.
2. **P47, counting a rise from an outage's end: it is warranted by the manual, but it hides a real rise.** The manual says that the draw rises from the allocations after an outage. So the same minute has the budget twice, and the step to the allocations as well. Here that made 32.1 kW, of which the check saw 22.8.
3. **P66, a longer runway: it is warranted.** Backfill adds the expected prolog, the grace and 5 s to a job's time limit, and the promise does not say that every job which fits will be started. The probe still requires that a longer job and one with no limit wait, and that the large job is not delayed.
4. **P102, the log's words: it is warranted.** They are the words that the controller prints for that state, and the probe still requires that a submission is refused.
5. **P123, the sum of two jobs' limits: it is warranted.** The promise is about what the admitted jobs have together, and the adopted job must still be at its floor. In this run neither limit moved.
6. **P63, a mock job that its limit slows, and a lower cap: it is warranted.** That mends the load, and makes the check stricter, since a job now waits. Its upper bound of 125 s is loose for a steady job, but the time measured was 30.7 s.
7. **P141, junk lines and the verdict's words: it is half warranted.** The words are right, and a driver's message is no row. But the change also hides rows that are cut short. A log in which 30% of the rows had a time and an index but no power was analysed, with a note, and exited 0. The manual says that it is refused.
8. **P93, answers of neither kind: it is not warranted.** Three such answers were seen, and the check now allows 99 without asking what they are. I sent 25,000 reads, and one ended in an HTTP/2 stream error. I did not find which side caused it. That check is not part of this run.
9. **P43, the instantaneous swing as the upper bound: it is warranted, but the check is weak.** The swing is defined as the highest draw less the lowest, and the nodes report instants. With the other margins, a figure can be far off and pass. The check of 3 U still uses means of 100 ms, so I judged the instants too: they swung by 5.4 kW under 9.6 kW, and splay showed 5.1 kW.
10. **P23, only feeders on one server: it is warranted.** The promise says just that. The check is then never reached, so pooling is not judged.
11. **P79, 16 s for a stated 10 s: it is not warranted.** The bound was moved to fit the result. The leader starts its 10 s only once the node is reported silent, which takes 2 s, and looks twice a second. The call-off took 13.2 s here, so the promise is broken in its letter.

## The promises

Each verdict is by this run alone, and "held" covers only what its note says. A number in brackets is how often a check was made. Where a note names a known issue, the promise is still broken by that row of [the known issues](../docs/reference/known-issues.md), which this run did not trigger.

| promise | verdict | note |
|---|---|---|
| P1. The sum of unexpired power grants never… | held | Floors, grants and limits fitted the site's cap (32,247), and no lease was over 500 ms (17,057). It is broken by a known issue with revived controllers and restores that miss a node, which this run did not trigger. |
| P2. An acknowledged job submission is stored on… | held | Every acknowledged job was kept (1,102), and every job ended with a reason (819). It is broken by a known issue with revived controllers, which this run did not trigger. |
| P3. When the controller is unreachable, new jobs… | held | With no majority, nothing was acknowledged (165) and nothing started (2). No start passed the budget (1,380). It is broken by a known issue with silent peaks that no loans cover, which this run did not trigger. |
| P4. With the enforcement path healthy, aggregate power… | held | A steady sweep of 64 jobs swung by 1.7 U at most, through 8 faults of servers. It is broken by a known issue with the swing, such as mass ends and gentle jobs, which this run did not trigger. |
| P5. Reads of grants and phase offsets are… | held | A fresh grant covered the draw (8,603), and no offset went back (263). It is broken by a known issue with revived controllers, which this run did not trigger. |
| P6. Failure to prevent: Telemetry from 2,000 nodes… | not judged | Late telemetry is in a heavy scenario, which was not run. |
| P7. Failure to prevent: Homogeneous fleets lock on… | not judged | No lock was forced. No cohort of the steady sweep was locked (70). |
| P8. Failure to prevent: During controller failover, old… | held | Grants fitted the caps through every failover, on up to 16 nodes. |
| P9. It keeps many training jobs fast and… | not judged | The large simulations were not run. |
| P10. Grants, allocations included, fit the site's and… | held | Grants fitted each feeder's cap (35,934) and the site's (32,247). It is broken by a known issue with revived controllers and restores that miss a node, which this run did not trigger. |
| P11. A cut-off borrower is within its allocation… | held | A cut-off node was within its allocation in 500 ms (3), and each loan ended with its lease (18,218). It is broken by a known issue with nodes on which none of splay's processes runs, which this run did not trigger. |
| P12. If the agent dies or freezes, the… | held | With the agent and the guard frozen, the backstop floored the node in 500 ms (3). It is broken by a known issue with nodes on which none of splay's processes runs, which this run did not trigger. |
| P13. With no rating, the draw stays within… | held | The draw never passed the grant for over 25 ms (17,912). |
| P14. Under a rating of 1.25x10s, limits never… | not judged | Ratings were read back as they were ordered, but no check compares the draw with a rating. |
| P15. cap set returns once grants are under… | held | Each cut that returned in force was so, by the true draw (16). |
| P16. A cut is not in force until… | held | The true draw fitted the cap that was called in force (2,695), and each feeder's (1,141). It is broken by a known issue with stalled jobs on a sealed site, which this run did not trigger. |
| P17. One dead, frozen, slow or cut-off controller… | held | No lease lapsed with one server at fault (52,863), and calls resumed in 2 s (12). |
| P18. Without a majority, nodes keep their allocations,… | held | With no majority every node was within its allocation in 500 ms (16), and no task was stopped without a cause (90). |
| P19. cap outage bounds the allocations, and waits… | held | An outage kept to the outage cap (2). |
| P20. A rebooted node has no allocation until… | not judged | No node happened to reboot while it was cut off. |
| P21. A silent node counts at its peak,… | held | The other nodes left room for a silent peak, or kept to their allocations (28). It is broken by a known issue with silent peaks that no loans cover, which this run did not trigger. |
| P22. A feeder rests on its allocations under… | not judged | No scenario makes an overload or a steady slow network. |
| P23. Feeders of up to 100 nodes on… | not judged | The feeders never shared a server for long enough to judge pooling. A feeder's own cap held (5,188). |
| P24. With node_idle_w, an idle node lends the… | held | An idle node lent its floor (29), and the true draw fitted the cap through outages (5,188). |
| P25. A node whose floor does not fit… | held | A floor that did not fit was refused (23). Locking out was not judged. |
| P26. A higher power priority is slowed later,… | held | The mean limits were 557, 439 and 312 W by priority. Speed was not judged. It is broken by a known issue with the speed of jobs, which this run did not trigger. |
| P27. Grants beneath each named limit fit it… | held | The true draw fitted each named limit in force (5,094), and one source's overload (3,449). |
| P28. wiring apply returns in about 2 s,… | held | A wiring that returned in force was so (4). |
| P29. A node that is unlisted, on another… | held | A node that was unlisted, on another feeder or over its peak was refused, and a listed one enrolled. |
| P30. wiring cap removes the limit's rating and… | not judged | No lowered limit returned in force on a loaded site, so the check could not fail. One under the floors was answered as pending. |
| P31. The reserve is used only under a… | held | With no fresh report the draw fitted one source (1,062), and the reserve was back within a second of a loss (90). |
| P32. A limit's meter follows a large rise… | held | A large rise was followed, absurd readings were ignored, and the stated load was kept when readings stopped. |
| P33. Under a rating, a node's own meter… | held | A sound, a high and a frozen meter each showed as such. |
| P34. The draw is under a curtailment by… | held | Each order was met by its time, but for its stated shortfall (11), and one that was called met was so (133). |
| P35. Shedding slows ordinary jobs, ends idle ballast,… | not judged | No check follows the order of shedding. |
| P36. The ramp is lengthened to keep a… | held | A sealed site kept its 5 s limit (234) and its budget (62), with curtailments in the load and 10 faults. It is broken by a known issue with a second order during a partition, which this run did not trigger. |
| P37. Heard nodes learn an order within a… | held | The draw was under each curtailment in time (18). The second in which nodes learn of it was not timed. |
| P38. flex gives what the draw is sure… | held | An order for what `flex` offered in 1 s was met (3). |
| P39. A protected job is admitted only at… | held | A protected job kept its power through outages (5,188) and as short ones ended (12), and was not delayed (77). |
| P40. A repeated key changes nothing, and is… | held | A key made one curtailment (12). OpenADR was not tried. |
| P41. The swing stays under 3 U; late… | held | The steady sweep kept under 3 U (47). No stall was made. It is broken by a known issue with the swing, such as mass ends and gentle jobs, which this run did not trigger. |
| P42. swing set gives a budget for any… | not judged | No scenario judges the whole swing under a set budget that feedback keeps. It is broken by a known issue with tight budgets, which this run did not trigger. |
| P43. swing and verdicts give the whole swing,… | held | The swing that was shown was roughly the true one (187), within wide margins. The allowances that it names were not judged. |
| P44. Ballast holds the draw up in shared… | not judged | No shared pause was made. It is broken by a known issue with accelerators whose memory is full, which this run did not trigger. |
| P45. Ballast lies inside the grants, is billed… | **broken** | On a sealed site, ballast burns on after `splay swing ballast off`, as the alarms above describe. |
| P46. Readiness for a stall burns up to… | not judged | Readiness is in a heavy scenario, which was not run. |
| P47. The draw rises by at most the… | **broken** | The draw rose by 32.1 kW in a minute under a budget of 20 kW, across an outage. It kept the budget as the site filled. It is also broken by a known issue with the first gentle jobs, which this run did not trigger. |
| P48. Nothing is throttled on the site's measured… | not judged | Late telemetry is in a heavy scenario, which was not run. |
| P49. A locked cohort is spread in a… | held | No cohort of a sweep of 64 like jobs was locked after its first minute (70). |
| P50. Breaking a lock costs a job about… | held | Delays stayed within the credit (5,440), with no stall. It is broken by a known issue with long pauses, which this run did not trigger. |
| P51. coherence gives each cohort's R1 to R16… | held | Each cohort had its R1 to R16 and its chance, and the loops had lags (92). Their values were not judged. |
| P52. auto seals a site with a grid… | held | A site with a grid's limit was sealed (282). |
| P53. While swing says guaranteed, every set limit… | held | What was called guaranteed held (16). It is broken by a known issue with sealed sites, such as a second order during a partition, which this run did not trigger. |
| P54. A site may have eight grid limits,… | held | Eight limits were taken, and nine were refused. |
| P55. Hook calls do nothing with no agent,… | held | The hook did nothing with no agent, and a checkpoint got its turn in time. |
| P56. The hook's socket hangs up on bad… | held | The socket hung up on bad lines (2) and on a process of no job. Its rates were not tried. |
| P57. A job is on a majority's disks… | held | Every acknowledged job was kept (729), and all controllers ended with the same state (32). No fault here loses unsynced writes. |
| P58. The latest 50,000 finished jobs are kept… | not judged | The limits on finished jobs are in a heavy scenario, which was not run. |
| P59. A job runs or ends with a… | held | Every job ended with a reason (819), and one that could never fit was refused (2). |
| P60. Two attempts never run at once, unless… | held | No two attempts overlapped (384), and none started twice (582). It is broken by a known issue with restores that miss a node, and frozen machines, which this run did not trigger. |
| P61. The same key and spec return the… | held | A key made one job (453), and each array was whole (37). |
| P62. A job starts only if every job… | **broken** | A job that had grown stayed under the least level, as the alarms above describe. No start passed the budget (1,380). |
| P63. A job counts as measured after 30… | held | Light jobs counted as measured after 30.7 s, and the borrowers were queued again when they grew. The level that followed is under P62. It is broken by a known issue with growth that no reading shows, which this run did not trigger. |
| P64. A cut above the floors stops none… | held | No task was stopped without a cause (90), under a load that has cuts and changes of quota. |
| P65. The order is priority, least use (halved… | held | Like jobs started in order (107), and the order was priority, least use and then submission. |
| P66. Room is kept for the next job,… | held | Kept room went only to a job that ended in time, in one trial. |
| P67. Preemption stops only preemptible jobs of lower… | held | Only preemptible jobs of lower priority were preempted (26). |
| P68. A job over its user's quota waits,… | held | No start passed a quota (690), and a priority over the quota was refused (12). |
| P69. A gang takes one model, in equal… | held | Each gang had its shape (581), in parts as equal as they could be (150). |
| P70. --within, --segment, --nodelist and --exclude always hold.… | held | `--within` and `--segment` (64), `--nodelist` (30) and `--exclude` (25) held, and ranks followed the topology (32). |
| P71. --cpus and --mem reserve and limit; --gpus… | held | Reservations fitted their nodes (678), and a task over its memory was killed. |
| P72. --after, --begin, --hold and --array 0-99%8 hold… | held | Holds (41), dependencies (31), times to begin (30) and arrays' limits (78) held. |
| P73. Every waiting job has a reason whose… | held | The first word of each of 2,790 reasons is in the manual's list. The reasons of slowed jobs were not judged. |
| P74. Three quick failures set a node aside… | held | At most a third of the nodes were set aside (198), and retries waited (24). The doubling was not timed. |
| P75. A node silent for 2 s gets… | held | No task was stopped without a cause (90), and a running agent's node was not removed (62). |
| P76. Fencing begins after 120 s by default,… | not judged | No check times the fencing. |
| P77. The queue holds 1,000,000 jobs and 512… | held | The limits of one job held. The full queue is in a heavy scenario, which was not run. |
| P78. A command runs once on each node,… | held | Each task had its own variables (690) and the accelerators of its placement (634). |
| P79. No rank begins until all are ready;… | **broken** | It is broken in its letter only: the call-off took 13.2 s for the stated 10. No rank began early (160), and the first failure stopped the rest. |
| P80. A failed job has its exit code:… | held | Exit codes were the commands' own (17), a missing program gave 127, and no job had more retries than it asked for (819). |
| P81. The time limit counts from the first… | held | No task outlived its time limit (223), and none was timed out early (39). Limits during an outage were not judged. |
| P82. A stop sends every process SIGTERM, then… | held | A stopped task had its grace and no more (8). `cancel --now` was not judged. |
| P83. Jobs survive an agent's restart. A full… | held | Each log was what its task printed (630), through restarts of agents. No disk was filled. |
| P84. A node keeps a task's last 56… | held | The last 56 to 64 MiB were kept, and `--log` had only the job's rights. |
| P85. Under full containment no process escapes or… | held | Each user had an id of their own (18), and no two tasks shared an accelerator. The agents had no cgroups, so full containment was not tried. |
| P86. A failed or late prolog or epilog… | held | A failed prolog or a late epilog set the node aside (2), and an epilog followed each task (288). |
| P87. A bill is measured energy without ballast,… | held | A user's energy never fell (772), and each bill lay within what the accelerators could draw (544). It is broken by a known issue with adopting nodes that are broken into, which this run did not trigger. |
| P88. Reads of jobs, caps, offsets and grants… | held | No job went back (15,485), and no strict read was stale (9,408). It is broken by a known issue with revived controllers, which this run did not trigger. |
| P89. A fresh page of grants fits the… | held | Each fresh page fitted the cap (78), and each fresh grant was one that its node held (1,006). |
| P90. A controller that has not caught up… | held | No read said that an acknowledged job did not exist (3,928). |
| P91. All copies of a ticketed call make… | held | A late call undid nothing, with a ticket (27) or without (27). |
| P92. Every controller serves gRPC, gRPC-Web and JSON.… | held | No refused submission made a job (381), and no other refused change was ever seen. gRPC-Web was not tried by itself. |
| P93. A caller gets 20,000 submissions, 5,000 other… | held | The limits on sizes and pages held. The rates were not judged. |
| P94. No number of readers costs a lease,… | held | With 120 readers, no lease, election or change was lost. |
| P95. The Go and Python clients are safe… | held | The Python client, in threads and through faults, made each of 48 jobs once and waited for it. |
| P96. Exit codes 1, 2 and 4 mean… | not judged | No check compares the exit codes with what changed. |
| P97. Flags beat the environment, which beats the… | held | A flag beat the environment, which beat the file. |
| P98. A wrong or unknown configuration field exits… | held | An unknown field exited 2 and was named (3). |
| P99. A restarted controller votes only after hearing… | held | Controllers rejoined after each fault (75), and ended with the same state (32). |
| P100. A controller with a full or stalled… | held | A damaged controller stopped, and copied the state once it was emptied. No disk was filled. |
| P101. Restarting, adding, removing, replacing or moving a… | held | Three controllers were replaced, and restarts cost no lease. |
| P102. A former member stops as superseded once… | held | Former members that a node reached stopped, and refused a job. It is broken by a known issue with revived controllers that nobody reaches, which this run did not trigger. |
| P103. backup --stale saves the controller that holds… | held | A stale backup was saved and encrypted with no majority. |
| P104. A restored cluster floors the nodes that… | held | In 4 restores the nodes were floored (42), nothing started before the release, and the backup's token ended no hold. |
| P105. After a restore, newer jobs are stopped… | held | New jobs had 16 digits (79), and newer tokens were refused (4). The check that newer jobs are stopped was not reached. |
| P106. cap confirm reserves the peak of every… | held | The true draw fitted the cap in force after the confirmations. It is broken by a known issue with restores that miss a node, which this run did not trigger. |
| P107. A rolling upgrade from 064e19d (agents, allocators,… | not judged | No upgrade was run. The manual now asks for 18f9e967 as the release to start from. |
| P108. Until the last controller starts, one can… | not judged | No upgrade was run. |
| P109. The Debian package enables, starts and restarts… | not judged | The package is in a heavy scenario, which was not run. |
| P110. Connections use TLS 1.3, lease datagrams are… | not judged | No check looks at the encryption. The metrics needed a token. It is broken by a known issue with stolen enrol tokens, which this run did not trigger. |
| P111. Each role does only what is listed.… | held | Only owners and operators read commands (934) and logs (681), or cancelled jobs (82). |
| P112. An enrol token lasts a day by… | held | A recovered token lasted an hour. |
| P113. No change but trust-disk can go through… | held | A revoked token changed nothing (15), and got no fresh read (293). |
| P114. A key rotation costs no lease, job… | held | A rotation cost no lease or job, unsafe steps were refused (2), and old tokens were refused afterwards. |
| P115. Servers and Go clients reread credentials within… | held | Servers took the new key with no restart, and ignored a damaged file. |
| P116. An accelerator that hangs, errs or overdraws… | held | A lost accelerator got no job (193), and a failing one returned after 10 sound seconds. |
| P117. A bad accelerator counts at the most… | held | The true draw fitted the cap in force beside bad accelerators (2,695), and a changed limit was set back. It is broken by a known issue with silent peaks that no loans cover, which this run did not trigger. |
| P118. An agent refuses another gpus count, or… | held | Another count of accelerators, and a floor under the idle draw, were refused. |
| P119. floor runs at boot before logins, Slurm… | held | A hung accelerator held up no other's floor. No machine was really booted. |
| P120. calibrate first reserves an enrolled node's peak,… | held | A failed calibration reserved the peak, put the limits back and left ballast off. |
| P121. unlimit restores the old limits after waiting… | held | `unlimit` restored the limits and ended no job, and the node counted at its peak, also under a new leader. |
| P122. Mode shadow touches no limit and reserves… | held | The shadow touched no limit, a job was adopted in 3 s, and `cancel` and `logs` refused it. |
| P123. An adopted job that does not fit… | held | An adopted job that did not fit took no watts from admitted ones (2). |
| P124. Slurm's gate starts a job once its… | not judged | No Slurm was run. It is broken by a known issue with long waits on Slurm 22.05, which this run did not trigger. |
| P125. While splay is down, governed Slurm jobs… | not judged | No Slurm was run. |
| P126. After 10 s under the least level,… | not judged | Neither Slurm nor Kueue was run. |
| P127. slurm-hold reserves faulty nodes, never touches a… | not judged | No Slurm was run. |
| P128. Kueue's workloads wait by priority and age… | not judged | No Kueue was run. It is broken by a known issue with pods of many sizes, which this run did not trigger. |
| P129. Reserve and GetRoom are never stale. A… | held | `GetRoom` failed with no majority, and a minute's silence released a claim. |
| P130. The site's draw is kept at 10… | held | Each gap in the history was named (1,676). The one alarm was the checker's mistake. The spans of retention were not judged. |
| P131. report excuses nothing. It says kept only… | held | The report listed each curtailment (6), and called two minutes over the cap exceeded. It is broken by a known issue with readings of different instants, which this run did not trigger. |
| P132. A killed leader leaves a gap of… | held | Every controller gave the same history (10). |
| P133. An acknowledged change has exactly one event,… | held | An acknowledged change had one event and a refused one none (1,286), and a follower skipped and repeated nothing (303). |
| P134. usage counts every attempt, splits jobs at… | held | Usage agreed with the jobs' time and energy (44), and each job had its project (819). No month ended. |
| P135. /readyz passes only while caught up, voting,… | held | The metrics needed a token and had no series by job or node. The check of `/readyz` with no majority was not reached. |
| P136. Alerts fire as listed: over the cap… | held | A real Prometheus fired three alerts on time, and none on a sound site. The other alerts were not tried. |
| P137. The dashboard greys stale data, never sees… | held | The page was live through a frozen leader and not with no majority, had no token, and its link allowed only its own calls. |
| P138. up runs three controllers, 16 nodes and… | held | The counts were right, it listened only on loopback, and a killed process returned after 10 s. |
| P139. sim replays a seed byte for byte… | held | A seed gave the same draw with 1 and 3 workers, and the exit codes 0, 1 and 2 were right. |
| P140. Verdicts fail a cut over 2 s… | not judged | None of the listed failures was provoked. A draw over the cap did fail the verdict. |
| P141. analyze reads nvidia-smi, dcgmi, Prometheus and Grafana… | **broken** | It is broken in its letter only: in my own probe of this build, a log with 30% of its rows cut short was not refused. The run's own checks held. |
| P142. plan changes nothing, and says how many… | held | A plan from logs gave a range and wrote nothing. Its truth was not judged. |
| P143. halvard (seed 4101) has goodput 0.978 against… | not judged | The published simulations were not run. |
| P144. twins-lag swings 0.40 MW where reactive swings… | not judged | The published simulations were not run. |
| P145. At 95% speed a MW carries 1,180… | not judged | The published simulations were not run. |
| P146. The sealed scenarios stay within 0.98 of… | not judged | The published simulations were not run. |
| P147. Live, 51 controller faults lapsed no lease,… | not judged | Its figures are those of a quiet machine. The 12 single faults of one scenario lapsed no lease. |
| P148. Live, 2,000 nodes had goodput 0.977, and… | not judged | It is far larger than four cores. |
| P149. A site may have 250,000 nodes, 512… | not judged | It is far larger than four cores. |
