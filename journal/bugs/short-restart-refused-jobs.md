# A short restart refused jobs, and a long one refused a repeat

**How it showed.** An independent tester (a model) found both on real processes, while testing [the guard against former members](former-members-took-jobs.md). After a restart of a few seconds, an idle site with most nodes silent refused every job. After a cold start, the repeat of a stored submission was refused, though its job would run.

**The cause.** An outage was measured from the log's last entry, and an idle site writes none. The refusal also came before the look for the submission's key.

**The fix.** The leader writes an empty entry when the log has been idle for 30 s. A repeat is answered as the first call was.

**The cost.** An idle site writes two small entries a minute.

**The test.** `TestOnlyALongOutageRefusesAJobAndNeverARepeat`.
