# The watts that are really there for a new job

Four kinds of start left jobs under the least level. Every figure is simulated, with a least level of 1,000 W.

## A protected job that borrowed

It started on watts that measured jobs were not drawing, and could not give them back. Admitting it against the headroom less all that is saved is safe, but on a dense site nearly every job is a borrower, and the site would have to drain first. Borrowers give way, so the rule chosen is that it fits beside the others at the stated level, and beside everybody at their present needs. The applier checks both.

The search for its place used to count the least level, and retry up to eight times without the nodes that fell short. With named limits counted at the peak too, that left 2 of 40 seeds of `TestSearchForAProtectedJobThatBorrowsOrStarves` waiting, even with a first pass that withheld what the racks could not power. The pool now counts such a job at its peak as it searches, and the retries are gone. Of 1,000 seeds only 783 passes the 8 minutes that the test allows. Its job starts within 40: the nodes that are kept first are chosen without regard to their racks, and their number widens slowly. They are now widened at once until their racks could power the job.

## A job beside a silent node

The leases withheld a silent node's peak, and a feeder that could not cover it rested. Admission counted the whole cap.

| option | result |
|---|---|
| Admit against the cap less the silent peaks, or onto a node's own allocation. | Built first. 9 of 60 seeds still had jobs at 723 to 893 W: a resting feeder holds each card, and not each node, to its part, and shares do not grow for silent peaks. It also stopped an urgent job from starting beside one silent node of three, which two older tests require. |
| Admit against the cap less the silent allocations, and never take the peaks out of the admitted needs. | Chosen, and later [undone](the-cap-comes-before-the-least-level.md) for what it cost the cap. `TestSearchForAStartThatSilentNodesLeaveShort` passes 600 seeds. |

The heard nodes still hold no more than the sum of their allocations, which they could also draw while resting, so the bound on the grants and the worst case are unchanged. The likely case is worse: idle nodes used to leave their allocations undrawn. If a silent node's cards have failed unseen, the cap is now passed sooner on a site whose equal share is under the least level. The status reports all that is not withheld, and cards that are known to have failed still come first.

Beneath a named limit the leases withhold the peaks as before, so admission counts the peaks there.

One exception was kept at first. When Slurm gave up a job on a silent node, all its watts went to others, so that a job which filled the cap could start again with no operator. `TestSlurmsLostJobsHoldNoWatts` required that: a job of 16 accelerators restarted on two nodes of three, under a cap that powers 17. But the dead node keeps a third, so the job had the watts of 11. The test is there to show that a dead node's accelerators stop counting as in use. It shows that as well with four nodes and a cap that powers 23, where the job fits beside the dead node's quarter and not beside its eight accelerators. So the exception is gone, and the test also checks that the job waits under the cap of 17. The price is that such a job waits for the node or for `splay nodes down`, as one of splay's own queue does.

A job that started without asking had the same fault, since the applier admitted it and cannot know who is silent. Where the caps bind, the leader now admits it at its next tick, and says what is kept for the silent nodes so that the ceilings of waiting jobs leave that out too.

## Other schedulers beneath named limits

A load is now keyed by any cap, the pools of the named limits included, so reservations, the admission of adopted jobs and the ceilings of waiting ones all follow with no rule of their own. A share records its node, since a new wiring numbers its pools afresh.

Kueue names no nodes. Requiring every rack to power all that might land in it would be safe, but one spent rack with a free card would stop the site. So a gang waits until the limits could power it somewhere, and a pod that lands badly waits there and takes nothing from admitted jobs.

## A job that was held at its floor

A seed of the sealed search admitted 57 W too much. Jobs that could use their peaks sat at floors of 900 W, and sensors that were 30% low, as stated, read 617 W. They passed for jobs that need nothing. A reading that leaves room under the floor only by the stated error now counts as no measurement. The same test against every limit would measure no job at all, since a light job's limit follows its own draw. Four plain simulated sites did not show the fault, and the seed's course has since changed, so only a test of the leader with those readings covers it.
