# A job left waiting on an idle site

One generated site of 68 nodes ended with a job of 32 accelerators queued, and the verdict said that the site was idle. Release 064e19d started the job. The guess was that keeping only the emptiest nodes for gangs had starved it.

That was wrong. The site was full until a job ended at 299.911 s of a run of 300 s. Under 064e19d that job ran 0.2% faster and ended at 299.350 s, and the waiting one started 114 ms later. The verdict looked at what was free in the run's last instant. It now counts only room that has been free for a second.

The invariant was stated all the same: while some queued job fits what is free, something starts within a bounded time, even if no running job ever ends. `TestAJobThatFitsAnOtherwiseIdleSiteStarts` checks it against the oracle, and its seed 72 found a real fault. A job that may be split waits 45 s for compact room, but that wait was counted only at the front. Behind a stalled job it lasted for ever.
