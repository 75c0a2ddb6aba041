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

An independent checker (a model) has since [refuted this](../limits-under-challenge.md#a-lone-controllers-clock-and-a-second-logger) as a limit, since the command could refuse both and ask. It now does, whenever two such logs keep time and every card's high and low agree within four standard errors.

These are of 40 made-up jobs in each row, with a noise of 0.5% and readings twice a second. No honest job was refused before.

| cards in a node | they differ by | second loggers missed, of 3 nodes and of 16 | missed now | honest jobs refused now |
|---|---|---|---|---|
| 8 | 2% | 0, 0 | 0, 0 | 0, 0 |
| 8 | 0.3% | 3, 17 | 0, 0 | 0, 4 |
| 8 | nothing | 40, 40 | 0, 0 | 40, 40 |
| 1 | 2% | 40, 40 | 0, 0 | 1, 34 |
| 1 | 0.3% | 40, 40 | 0, 0 | 31, 40 |

So the bug was wider than its row: on nodes of one card, no second logger had been found among a job's nodes. The cost is `--separate` for such jobs. Logs with uuids, with host names, from one collector, or at the manual's ten readings a second are never asked about.

An independent tester (a model) found that the cost is wider where a limit holds all cards at one draw. These made-up logs were read once a second for three minutes, with three jobs in each case. The idle draws differed by 2%, and so did the busy ones of cards that were not held.

| honest job | refused at a noise of 0.5% | at 2% |
|---|---|---|
| 16 nodes of 8 cards | 0 | 0 |
| 16 nodes of 8 cards, held | 0 | 1 |
| 16 nodes of 4 cards, held | 1 | 3 |
| 8 nodes of 2 cards, held | 3 | 3 |
| 4 nodes of one card | 1 | 1 |
| 16 nodes of one card | 3 | 3 |
| 4 nodes of one card, held, all alike, and read ten times a second | 0 | 0 |
