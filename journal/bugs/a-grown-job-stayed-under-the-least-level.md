# Open: a job that had grown stayed under the least level

**Found by** an independent tester (a model), in [the record at 710191cf](../the-record-at-710191cf.md). Two light jobs grew 5 s after one's agent and a controller had restarted. Their borrowers were queued again. But 20 s later the job whose agent had not restarted had 307 to 336 W a card, where the least level is 350, beside a preemptible job with 450 W or more. That showed in three trials of three, and in neither of two without the restarts. One trial at f390a6ce had held, so it may be a regression.

The cause was not traced, and there is no test. The tester's guess is that watts are shifted by a speed curve which was learnt while the job was light, with no bound at the least level.
