# A later claim started in the room of an earlier one

**Found by** an independent tester (a model). Behind the front job, one of priority 10 had preempted the only job on a half-free node. A job of priority 7 arrived, got a claim on a third job's victim, and started at once in the free half. The job of priority 10 then waited with no bound. That was a regression from [the claims of jobs with no victim](claim-passed-a-higher-priority.md), but a job with a slow victim of its own could always do the same.

**Cause.** A job with a claim started in any free room but the front job's. Also, the front job's room was worked out twice: by the forecast, as where it fits first, and for its claim, as where it fits best once every victim has gone. Where the two differed, the next claim was given the room that was kept for the front, and the front's claim was open to later jobs.

**Fix.** A claim that cannot start yet keeps its accelerators and watts from the later ones. The front job's claim is the room that is kept for it, unless that room also needs the end of a job that runs on. In that case both are kept.

| option that failed | why |
|---|---|
| Keep only the claims behind the front | Both of the tester's cases still failed, since the free room was in the front's claim. |
| Also keep the front's claim, wherever it lies | The front then held two nodes, and a job waited out a slow grace beside free room. An existing test showed it. |

**Cost.** A job whose own victim has ended may wait for the victims of a job ahead of it, if watts are short. A random mix of priorities, sizes and graces on the rig of `admit` shows no cost. Where no job is preemptible there are no claims, so nothing changes.

| simulated, 96 seeds of 20 minutes on 64 accelerators | before | after |
|---|---|---|
| accelerators in use | 91.2% | 91.1% |
| preemptions | 3,948 | 3,955 |
| mean wait at priority 15, 10, 5 and 0 | 7.2, 11.5, 15.7 and 21.3 s | 7.2, 11.4, 15.5 and 21.7 s |
| longest wait at those | 69, 123, 154 and 213 s | 111, 91, 144 and 245 s |

**Test.** `TestALaterClaimDoesNotStartInTheRoomOfAnEarlierOne` in `admit`.
