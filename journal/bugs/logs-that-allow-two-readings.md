# `plan` and `analyze` chose one of two readings of a log

An independent reviewer (a model) listed these from the journal and the known issues.

| how it showed | fix | cost | test |
|---|---|---|---|
| A smaller kind of card passed for a lighter job, so the range for an equal cap ended too low. | With no `--peak`, one more rival puts each job on the smallest common card that could draw its watts. | The range is wider on a site of one kind, until `--peak` is given. That is why it had been rejected. | `TestKindsThatAreNotStatedDoNotUnderstateAnEqualCap` |
| Two loggers that ran side by side on one node doubled its draw. | They read one sensor, so they share its noise. Files that agree in 48 exact values, at times of their own, are refused until the user says which they are. | Loggers that are much slower than the sensor share no readings, and only uuids tell them. | `TestTwoLoggersOfOneSensorAreNotTakenForTwoNodes` |
| A log of two or three held readings passed for fresh ones. | It is held if all of a node's cards change together, each to a value of its own with decimals, and not at all in between. | A log of one card, of whole watts or with no noise is still just what a steady job could write. | `TestALogOfOnlyAFewHeldReadingsIsRefused` |

At first any two files with the same values were refused, which also refused made-up nodes that share their timestamps and their noise.

No range for a rating or from a pilot has been judged against a true figure yet, as [the results](../../docs/results/planning.md) say.

## The limit that is left

A slow logger with no uuids records only times and watts. Take a job whose cards all draw the same, and a further log that shares no reading with any other. Its watts are the job's draw at its own instants plus the sensor's noise, whether it ran on a node that is logged already or on another. Both give the same distribution of files, so any rule that refuses the second logger refuses the honest node just as often. `TestSlowLogsOfAJobsManyNodesAreNotTakenForTwins` has the honest case, and makes its logs by the same function.

An independent checker (a model) has since [refuted this](../limits-under-challenge.md#a-lone-controllers-clock-and-a-second-logger) as a limit, since the command could refuse both and ask. So the bug is open.
