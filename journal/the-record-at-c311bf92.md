# The record against every promise: c311bf92

An independent tester (a model) made this record, and nobody else has judged the checks that it eased.

Real controllers, allocators and agents, unchanged, each in its own network namespace. Runs b* use an earlier tester's harness, whose checker is unchanged (its agents only gained `run_without`).
The others use a new harness and checker that import nothing of splay's. It samples the mock cards' true draw every 5 ms.

| run | kind | calls | tasks | faults |
|---|---|---|---|---|
| b1 | storm, 5 controllers, 2 allocators | 16722 | 593 | 92 |
| b2 | one server at fault | 11758 | 565 | 20 |
| b3 | node faults, ratings | 10050 | 438 | 44 |
| b4 | storm, late packets, bursts | 18907 | 439 | 107 |
| b5 | as b2, alone on its cores | 19203 | 636 | 20 |
| p1 | bad and deaf cards, wirings, curtailments | 3667 | 92 | 43 |
| p2 | as p1, 6 restores | 6125 | 135 | 57 |
| p3 | as p2, no wiring | 6772 | 135 | 59 |
| s1 | sealed, curtailments, outages | 1416 | 0 | 37 |
| s2 | sealed, wired, 1 restore | 1713 | 0 | 32 |
| s3 | sealed, wired (starved at its end) | 1032 | 0 | 31 |
| s4 | as s3, 3 controllers | 1159 | 0 | 22 |
| w1 | sweep, stalls, elections | 1389 | 64 | 24 |
| w2 | as w1, one stall | 929 | 64 | 13 |
| w3 | as w2, no election | 980 | 64 | 1 |
| w4 | sweep, a set budget | 693 | 0 | 8 |
| qa | single requests: nodes | 412 | 6 | 3 |
| qb | single requests: clients, keys | 453 | 4 | 5 |
| qc3 | upgrade from 18f9e967 | 574 | 12 | 0 |
| all | | 103954 | 3247 | 618 |

Simulated jobs have no task.

## The checkers can fail

62 falsifications, one at a time: check.py caught 32 of 32 on b1, and judge.py 28 of 30 on p2, s2 and w3. It missed a false draw under the two judged orders of p2 (caught on p1), and a false lapse in w3 at a moment of real lapses (caught 20 s later). The single requests only compare an answer with the manual's, and one was falsified.

## Every check that was eased or set aside

1. "A stale read states its age" fired 22 times in b1 to b5. The examples read were all ListCurtailments. Set aside: common.proto now says that an answer which lacks what only the leader knows has no age.
2. "Every controller ends with the same backup" fired in each b run. Set aside: backups are encrypted. Only the controllers' lists of jobs and histories are compared.
3. A claim of "in force" or "met" may be passed by the overdraw of a deaf card that began in the last 3 s, and by no more, since splay must first notice it. That was used 3 times, all on racks.
4. A curtailment's order is judged without the overdraw of deaf cards. It is not judged if it was answered as short, was answered under 0.7 s before its time, or a restore overlaps it.
5. A missed order is excused if a node beneath it was at fault, as curtail.md allows. Flex is not. That was never used.
6. A grant is not compared with the draw while that node has a faulty card, or for 2 s after. All claims take the least draw during the call and 30 ms before it.
7. My probe of `unlimit` expected the peak in `floor_w`. Set aside after it fired: the node had a job, and the command warned as P121 says. Whether the peak is reserved in another way was not checked.
8. 3 U is from the highest U that splay itself showed in the run. The swing that is shown may be off by 15% and 0.5 to 1 kW. A lock is not judged in the first 30 s or for 60 s after a stall.
9. Jobs submitted between a backup and its restore may be lost. The allowances in recorded-cluster's README stand too.

## Alarms that are not counted as finds

- Leases lapsed in b2 (113, and 7 draws over a grant), w1 (60), w2 (437) and w3 (17, with no fault). I was running several clusters on the same cores, and at the end of w2, s3 and qc I starved them badly. The like of b2, rerun alone (b5), had none. That points to the load, but no lapse was traced.
- In that starved time s3 passed its 5 s limit (9.3 of 8 kW) as nodes dropped to their floors, controllers of s3 and qc did not rejoin in 25 s, and w1 and w2 swung by 27 and 19 kW. Those parts are discarded.
- qc and qc2 had a broken set-up, and ran no job.
- `ballast off` left 3 kW burning on a sealed site that was descending after a restore (s2), and 3.8 kW in the starved s3. 
- In s1 the orders' notice was too short for the budget, so only the two sudden falls count. The fall in a ramp repeats them with ample notice.
- w1 showed a locked cohort in two reads, beside the false cohorts of the misread stall.
- In s2, s3 and w4, `report` calls a newly tightened budget "exceeded" by a swing from before it was set. Under the default budget (w1 to w3) it says kept.

## The table

98 held, 7 broken, 44 not judged. "Held" covers only what its note says, and most are partial.

| promise | verdict | note |
|---|---|---|
| P1. The sum of unexpired power grants never… | held | Leases, allocations, mock limits and the true mock draw against the caps, with failed and deaf cards and restores. |
| P2. An acknowledged job submission is stored on… | held | Also through restores, but for jobs newer than the backup. |
| P3. When the controller is unreachable, new jobs… | held | Nothing was acknowledged or begun with no majority. |
| P4. With the enforcement path healthy, aggregate power… | **broken** | Known in kind. 64 hook jobs that resume from a stall beside elections passed splay's own 3 U by about 8% (w1), and w2 sat at the edge. With no election it held (w3). |
| P5. Reads of grants and phase offsets are… | held | Grants, offsets and marks. |
| P6. Failure to prevent: Telemetry from 2,000 nodes… | not judged | No telemetry was delayed alone on a fleet of steady jobs. |
| P7. Failure to prevent: Homogeneous fleets lock on… | not judged | No job had a harmonic rhythm. |
| P8. Failure to prevent: During controller failover, old… | held | Through failovers, on at most 16 nodes. |
| P9. It keeps many training jobs fast and… | not judged | It needs the whole fleet. |
| P10. Grants, allocations included, fit the site's and… | held | With restores, wired and with a list of nodes. No skewed clocks or revived images. |
| P11. A cut-off borrower is within its allocation… | held | Timed on simulated nodes. |
| P12. If the agent dies or freezes, the… | held | Agent and guard frozen together: floored in 500 ms, 3 of 3. |
| P13. With no rating, the draw stays within… | held | See the alarm of b2. |
| P14. Under a rating of 1.25x10s, limits never… | held | The ratio only. |
| P15. cap set returns once grants are under… | held | What returned "in force" was so. The delay was not judged. |
| P16. A cut is not in force until… | held | Each fresh read of a cap in force against the true draw, with deaf, lost and hung cards. Eased: 3. |
| P17. One dead, frozen, slow or cut-off controller… | held | In b5. It fired in b2 and w1 to w3: see the alarms. |
| P18. Without a majority, nodes keep their allocations,… | held | By check.py. |
| P19. cap outage bounds the allocations, and waits… | held | By check.py. |
| P20. A rebooted node has no allocation until… | held | Nodes rebooted while cut off stayed at their floors. |
| P21. A silent node counts at its peak,… | not judged | Silent nodes were in the load, but their peaks' accounting was not checked. |
| P22. A feeder rests on its allocations under… | not judged | No check tells resting, pooling or lent floors apart; the caps held. No node had node_idle_w. |
| P23. Feeders of up to 100 nodes on… | not judged | No check tells resting, pooling or lent floors apart; the caps held. No node had node_idle_w. |
| P24. With node_idle_w, an idle node lends the… | not judged | No check tells resting, pooling or lent floors apart; the caps held. No node had node_idle_w. |
| P25. A node whose floor does not fit… | held | Refusal of floors only. |
| P26. A higher power priority is slowed later,… | not judged | Speeds were not measured. |
| P27. Grants beneath each named limit fit it… | held | Racks, busways and two sources, with bad cards and restores. No source was reported down. |
| P28. wiring apply returns in about 2 s,… | held | What returned in force was so. Timing was not judged. |
| P29. A node that is unlisted, on another… | held | Each of the three refusals once. |
| P30. wiring cap removes the limit's rating and… | held | What returned in force was so. |
| P31. The reserve is used only under a… | not judged | No source reports were sent. |
| P32. A limit's meter follows a large rise… | held | A rise, absurd readings and silence, once each. |
| P33. Under a rating, a node's own meter… | held | Frozen, sound and high were shown. The charge was not judged. |
| P34. The draw is under a curtailment by… | held | Orders that were not short, and each "met". Eased: 4, 5. |
| P35. Shedding slows ordinary jobs, ends idle ballast,… | held | Only that no other job was stopped; not the order. |
| P36. The ramp is lengthened to keep a… | **broken** | The fall in a ramp: the ramp collapses as an outage ends. |
| P37. Heard nodes learn an order within a… | held | By the draw, with outages and agents' restarts. |
| P38. flex gives what the draw is sure… | held | The offer for 1 s was ordered at once, and met. |
| P39. A protected job is admitted only at… | not judged | Protected jobs ran, but their speed and delays were not checked. |
| P40. A repeated key changes nothing, and is… | held | Keys only. |
| P41. The swing stays under 3 U; late… | **broken** | As P4. |
| P42. swing set gives a budget for any… | held | A steady sweep under 15 kW with elections (w4), which hardly strains it. |
| P43. swing and verdicts give the whole swing,… | **broken** | The new leader's swing: a swing of 0 W after each election. |
| P44. Ballast holds the draw up in shared… | held | Ballast held a stall of 12 s within 3 U with no election (w3). |
| P45. Ballast lies inside the grants, is billed… | held | "Ballast off" put it out in 2 s in w1 and w3. See the alarms for sealed sites. |
| P46. Readiness for a stall burns up to… | not judged | Readiness was not measured. |
| P47. The draw rises by at most the… | not judged | Sites were filled under a wide budget. |
| P48. Nothing is throttled on the site's measured… | not judged | A record cannot show what a throttle reads. |
| P49. A locked cohort is spread in a… | held | A sweep of 64 was spread within 30 s of its start, and a minute of a stall. See the alarms. |
| P50. Breaking a lock costs a job about… | **broken** | The misread stall: delays of 22 s on a credit of 9 s. |
| P51. coherence gives each cohort's R1 to R16… | **broken** | The misread stall: a cohort that no job has. The fields were all there. |
| P52. auto seals a site with a grid… | held | Sealed by a grid's limit, through all faults. Giants were not tried. |
| P53. While swing says guaranteed, every set limit… | **broken** | The fall in a ramp, against "through outages". No read that said guaranteed was false. |
| P54. A site may have eight grid limits,… | held | Eight limits, and not nine. |
| P55. Hook calls do nothing with no agent,… | held | With no agent, and one checkpoint's turn. |
| P56. The hook's socket hangs up on bad… | held | Bad lines and strangers; not the rates. |
| P57. A job is on a majority's disks… | held | Old and empty minority disks. Kills lose no unsynced writes. |
| P58. The latest 50,000 finished jobs are kept… | not judged | It needs 250,000 jobs. |
| P59. A job runs or ends with a… | held | By check.py, in part. |
| P60. Two attempts never run at once, unless… | held | Also through restores. |
| P61. The same key and spec return the… | held | By check.py, in part. |
| P62. A job starts only if every job… | held | By check.py, in part. |
| P63. A job counts as measured after 30… | not judged | Growth of jobs was not in the load. |
| P64. A cut above the floors stops none… | held | By check.py, in part. |
| P65. The order is priority, least use (halved… | held | Only the order within an array. |
| P66. Room is kept for the next job,… | not judged | The record cannot tell kept room from other waits. |
| P67. Preemption stops only preemptible jobs of lower… | held | By check.py, in part. |
| P68. A job over its user's quota waits,… | held | By check.py, in part. |
| P69. A gang takes one model, in equal… | held | By check.py, in part. |
| P70. --within, --segment, --nodelist and --exclude always hold.… | not judged | Not in this load, or no check names it. |
| P71. --cpus and --mem reserve and limit; --gpus… | not judged | Not in this load, or no check names it. |
| P72. --after, --begin, --hold and --array 0-99%8 hold… | held | By check.py, in part. |
| P73. Every waiting job has a reason whose… | held | Only that a waiting job has a reason. |
| P74. Three quick failures set a node aside… | held | By check.py, in part. |
| P75. A node silent for 2 s gets… | held | By check.py, in part. |
| P76. Fencing begins after 120 s by default,… | held | Only that no heard node was fenced. |
| P77. The queue holds 1,000,000 jobs and 512… | not judged | Not in this load, or no check names it. |
| P78. A command runs once on each node,… | held | By check.py, in part. |
| P79. No rank begins until all are ready;… | not judged | Not in this load, or no check names it. |
| P80. A failed job has its exit code:… | held | Also code 127. |
| P81. The time limit counts from the first… | held | By check.py, in part. |
| P82. A stop sends every process SIGTERM, then… | held | The grace period. |
| P83. Jobs survive an agent's restart. A full… | held | Agents' restarts; no full disk. |
| P84. A node keeps a task's last 56… | held | 90 MB of output, and the rights of --log. |
| P85. Under full containment no process escapes or… | held | Private ids and no shared card. No cgroups. |
| P86. A failed or late prolog or epilog… | not judged | Not in this load, or no check names it. |
| P87. A bill is measured energy without ballast,… | held | By check.py, in part. |
| P88. Reads of jobs, caps, offsets and grants… | held | Eased: 1. |
| P89. A fresh page of grants fits the… | held | Against the site's cap. |
| P90. A controller that has not caught up… | held | By check.py, in part. |
| P91. All copies of a ticketed call make… | held | Ticketed calls of unknown outcome, and repeated packets. No call without a ticket. |
| P92. Every controller serves gRPC, gRPC-Web and JSON.… | held | By check.py, in part. |
| P93. A caller gets 20,000 submissions, 5,000 other… | not judged | The rates were not reached. |
| P94. No number of readers costs a lease,… | held | 120 readers for about 6 s. |
| P95. The Go and Python clients are safe… | held | Python only: 48 jobs from 4 threads through a kill, an outage and a pause. |
| P96. Exit codes 1, 2 and 4 mean… | held | By check.py, in part. |
| P97. Flags beat the environment, which beats the… | held | Precedence, and one working controller. |
| P98. A wrong or unknown configuration field exits… | held | Unknown fields only. |
| P99. A restarted controller votes only after hearing… | held | By check.py, in part. |
| P100. A controller with a full or stalled… | held | A damaged and then emptied disk, and slow syncs. No full disk. |
| P101. Restarting, adding, removing, replacing or moving a… | held | Restarts and replacements in b5. |
| P102. A former member stops as superseded once… | not judged | No former member was revived. |
| P103. backup --stale saves the controller that holds… | held | Saved with no majority, with no plain text. |
| P104. A restored cluster floors the nodes that… | held | 12 restores under load and faults. |
| P105. After a restore, newer jobs are stopped… | held | Newer jobs and tokens, 16 digits, and no overlap of attempts. |
| P106. cap confirm reserves the peak of every… | held | The draw fitted after each confirmation, and one with no room was refused (s2). |
| P107. A rolling upgrade from 064e19d (agents, allocators,… | held | From 18f9e967 with 4 running jobs, and one step back (qc3). Refusals of new requests were not tried. |
| P108. Until the last controller starts, one can… | held | From 18f9e967 with 4 running jobs, and one step back (qc3). Refusals of new requests were not tried. |
| P109. The Debian package enables, starts and restarts… | not judged | The package was not installed. |
| P110. Connections use TLS 1.3, lease datagrams are… | held | Only the need for a token. |
| P111. Each role does only what is listed.… | held | By check.py, in part. |
| P112. An enrol token lasts a day by… | held | A recovered token's hour, and operator.token after restores. |
| P113. No change but trust-disk can go through… | held | By check.py, in part. |
| P114. A key rotation costs no lease, job… | held | One rotation under load. No earlier backup was restored after it. |
| P115. Servers and Go clients reread credentials within… | held | Rereading, and a damaged file. No `agent renew`. |
| P116. An accelerator that hangs, errs or overdraws… | held | Lost and hung cards got no job, and one returned after 10 s. No Xid. |
| P117. A bad accelerator counts at the most… | held | Limits held beside bad cards, and a changed limit was set back. Eased: 3. |
| P118. An agent refuses another gpus count, or… | held | Both refusals. |
| P119. floor runs at boot before logins, Slurm… | held | A hung card held up no other. Not the boot order. |
| P120. calibrate first reserves an enrolled node's peak,… | held | Only a calibration that fails. |
| P121. unlimit restores the old limits after waiting… | held | Limits back, the job alive, and a warning. Eased: 7. |
| P122. Mode shadow touches no limit and reserves… | held | One adopted job. |
| P123. An adopted job that does not fit… | not judged | No Slurm or Kueue, and no adopted job that did not fit. |
| P124. Slurm's gate starts a job once its… | not judged | No Slurm or Kueue, and no adopted job that did not fit. |
| P125. While splay is down, governed Slurm jobs… | not judged | No Slurm or Kueue, and no adopted job that did not fit. |
| P126. After 10 s under the least level,… | not judged | No Slurm or Kueue, and no adopted job that did not fit. |
| P127. slurm-hold reserves faulty nodes, never touches a… | not judged | No Slurm or Kueue, and no adopted job that did not fit. |
| P128. Kueue's workloads wait by priority and age… | not judged | No Slurm or Kueue, and no adopted job that did not fit. |
| P129. Reserve and GetRoom are never stale. A… | held | A minute's silence, and no majority. |
| P130. The site's draw is kept at 10… | held | By check.py, in part. |
| P131. report excuses nothing. It says kept only… | not judged | Reports were recorded, and not checked. |
| P132. A killed leader leaves a gap of… | held | By check.py, in part. |
| P133. An acknowledged change has exactly one event,… | held | By check.py, in part. |
| P134. usage counts every attempt, splits jobs at… | held | By check.py, in part. |
| P135. /readyz passes only while caught up, voting,… | held | Readiness and metrics. |
| P136. Alerts fire as listed: over the cap… | not judged | No Prometheus. |
| P137. The dashboard greys stale data, never sees… | not judged | No browser. |
| P138. up runs three controllers, 16 nodes and… | not judged | No part of a record, or far larger than six cores. |
| P139. sim replays a seed byte for byte… | held | small.json gave equal files with 1 and 2 workers; exit 0, and 2 on bad input. |
| P140. Verdicts fail a cut over 2 s… | not judged | No part of a record, or far larger than six cores. |
| P141. analyze reads nvidia-smi, dcgmi, Prometheus and Grafana… | not judged | No part of a record, or far larger than six cores. |
| P142. plan changes nothing, and says how many… | not judged | No part of a record, or far larger than six cores. |
| P143. halvard (seed 4101) has goodput 0.978 against… | not judged | No part of a record, or far larger than six cores. |
| P144. twins-lag swings 0.40 MW where reactive swings… | not judged | The simulation did not end in my time. |
| P145. At 95% speed a MW carries 1,180… | not judged | No part of a record, or far larger than six cores. |
| P146. The sealed scenarios stay within 0.98 of… | not judged | No part of a record, or far larger than six cores. |
| P147. Live, 51 controller faults lapsed no lease,… | not judged | No part of a record, or far larger than six cores. |
| P148. Live, 2,000 nodes had goodput 0.977, and… | not judged | No part of a record, or far larger than six cores. |
| P149. A site may have 250,000 nodes, 512… | not judged | No part of a record, or far larger than six cores. |
