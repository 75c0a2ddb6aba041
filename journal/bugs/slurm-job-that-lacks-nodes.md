# A job that lacked a node kept another partition idle

An independent tester (a model) had a job of 2 accelerators wait for a busy node. A later job of 16, in another partition, then waited for licences on a site that powered 17 and used none.

**Cause.** A later job had to fit beside every job ahead of it, including those that could not start.

**Fix.** It need not fit beside those with the reason `Resources`, nor those with `Priority`, which wait behind them. Their licences are still left free while room is kept for a later job, and room is still kept for them once they lack licences.

**Set aside.** Passing such a job over for ten minutes, as is done for one whose node is down, would starve large jobs. They show `Resources` in the ordinary course of waiting, and Slurm keeps no nodes for a job that lacks licences.

**Cost.** If its node comes free while the later job runs, the earlier job may have to wait for that job's watts.

**Test.** `TestJobsThatLackNodesKeepNoLaterJobWaiting`.
