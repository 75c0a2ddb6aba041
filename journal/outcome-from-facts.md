# An attempt's outcome is one function of its dated ends

## The problem

Format 3 judged each report as it came. A review by a model gave two ranks' ends in both orders, and 13 of 25 pairs came to different outcomes. Testers showed [five forms on real processes](bugs/the-wrong-end-decided-a-job.md).

## The design

Hearing an end only adds it to the attempt's `Facts`, and `Job.decide` reads those and changes nothing. Blame and retries are charged once, with the last report. Keeping every end would copy a list of up to 32,768 for each report, so only the earliest of each kind is kept. Format 3's rules stay, frozen, for old logs.

`TestAnOutcomeDoesNotDependOnTheOrderOfItsReports` draws 2,000 sets of three ends and an order, and hears each in all six sequences.

## Wrong guesses

- *The earliest date is the first failure.* A step of the site clock between two reports made a failure at the time limit look earlier than a real one, at seed 12,018 of the simulated `TestBarrierSearch`. A failure whose length alone puts it before the limit now goes first.
- *A stop that is dated before the order was its node's own.* A rebooted node dates its end too early, and seed 19 lost a failure to that. The date and the length must now both show it.
- *A shed attempt can be counted when its first report comes.* That made the count of preemptions depend on the order.

## What is left

A report cannot say whether its node stopped the task unasked. Within a start window of the order, that is still told by whether it was heard first. A rank that fails within 250 ms before its peers are shed counts as shed. A failure in the last window before the limit is still taken for the limit if its node reboots, and a rank that is held up past its window still costs the attempt.

## The rules in detail, as of 0.6.0

A failure is dated by the exit of its command, and stops the other ranks without waiting for its remaining processes or its epilog. The earliest failure gives the exit code. So a command that ended by itself while its node was unheard keeps its result, even if the job had meanwhile been told to stop for its time limit or a preemption. Its running time, and its user's recent use, end when its last task did. A task that was lost counts for as long as its node recorded it running, which a power cut can leave half a minute short. One whose node never reports counts until the job is queued again. If no command begins within 3 s of the placement, the job's start time moves to when the first one does.
