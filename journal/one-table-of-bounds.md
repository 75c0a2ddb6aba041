# One table of bounds

## The problem

The site's cap, the feeders' caps, the named limits, the curtailments and the outage cap each had their own sums. A design review of 0.5.0 (by a model) counted 33 lines in 16 files that set a bound against floors by hand. There had been 24 when the review before it asked for one sum. The layers had a test and held; this rule had none. Some of the sums differed on purpose, but no name said which. A curtailment, the last kind to be added, is mentioned in 91 files.

## The design

`internal/power/bounds` has three lists, and one loop that reads them.

| list | has | so that |
|---|---|---|
| terms | each sum beneath a bound, such as `Floors`, `Leased` or `Needs` | a new state of a node or a job is summed in one place |
| questions | which figure to go by, the terms that take room, and those that give it | a difference between two sums has a name |
| kinds | a name, an enforcer, the term that proves the bound in force, and any extra terms | a new bound has no arithmetic |

A row is a kind, a scope, two figures and a source of terms. The lease table makes the rows that it knows, since an allocator has nothing else, and the state adds the rest. Nothing is stored, so no format changed and no old sum had to be frozen.

## The options

| option | why not |
|---|---|
| Put each old sum behind a function of its own. | The count falls to 0, and a new kind still needs a function for each question. |
| A stored table that every command keeps up to date. | It is a second copy of the figures, in a new format, and a command that touches one rack would have to know which of 12,000 rows to mend. |
| Rows with every term filled in. | `Unrecorded` walks every node and `Sheddable` every job. A row that was filled only for one question would silently answer another with too much room. |
| **Rows whose source works a term out when it is counted.** | Chosen. A source panics for a term that it cannot know, which depends on the caller and not on the data. |
| The review's `Room(bound, question)` with `Exposure` as its only input. | Leases, notes of failed accelerators and jobs' needs are in no node's `Exposure`. And a named limit's load is the worst over its losses, so two of its sums do not add up. |

## Old and new, side by side

Before the switch, a scratch build kept the old functions beside the new. It compared them after every command and every change of the lease table, in all the searches of `test/faults` on 100 seeds from 1001. After each command it also asked whether one node could rise to its peak.

| answer | compared | differed |
|---|---|---|
| a rise is allowed, or the words of its refusal | 878,651, of which 123,554 refusals | 0 |
| headroom and spare watts under a cap or a pool | 3,336,340 each | 0 |
| the lease table after a change: what is in force and what is covered | 253,402 | 0 |
| how far a charge may rise | 494,385 | 0 |
| caps in force, caps under the floors, crowded feeders | 525,179 each | 0 |
| limits that stay on trial | 4,542 | 0 |
| spare watts where there is no cap | 823,176 | 37,666 |

The last row was `NoCap` less a few watts, and is now `NoCap`. Nothing decides by that.

The same run counted how often two sums differ that could have been taken for one. Each became a name, or was a bug.

| these two | differ in | verdict |
|---|---|---|
| a cap as ordered and at present | 5% of states | Meant: a refusal lasts, and a curtailment passes. Each question names its figure. One caller had the wrong one for a feeder: [a bug](bugs/curtailed-feeder-turned-a-node-away.md). |
| floors alone, and with all that no grant can lower | 14% | `AtFloors` and `ToRise`. |
| failed accelerators by the records, and with the leader's note and the unseen ones | 38% | `ToRise` refuses for good, and `BesideFaults` only delays. |
| headroom with and without the suspect accelerators | 10% | `Headroom` is the applier's check, and `ToAdmit` the planner's. Beneath a named limit they are the same, since its slices keep those watts. |
| floors with and without the machines that wait on a sealed site | 0.02% | `ForJobs` and `DuringCut`. |
| a limit's floors as divided, and summed afresh | 1.9% of limits | Two sources: `LimitBound` and `limitsAt`. The second ignores an order on a limit that carries nothing (0.06%). |
| a limit as confirmed, and as reported to be in force | 0.3% of limits | The first draft of the row had the weaker one, which overlooks listed machines that have not enrolled. It has the stricter. |
| floors in the lease table and in the records | never | One term. |
| feeders with a page and with sums | never in the searches | The old check of a rise skipped a feeder with no sums. Reading why showed [a bug](bugs/emptied-feeder-split-the-controllers.md) by which controllers' states could differ. |

Two rules that had been written once for caps and again for named limits are now one each: `Row.HeldBackBy` and `Row.Obeyed`.

The 1,366 digests were equal across the switch, but for one whose test sent its commands in the order of a map. That test now has one order.

## A new kind

On a scratch branch, its author added a second cap on the site, for a cooling plant. It took 16 lines in five files: the kind, a stored field, the row with its setter, the command, and its case in the applier. The grants came down to it, its row was in force after the recount and not before, a floor and a job that it had no room for were refused, and under the floors it was handed to the planner of shedding. An independent reader (a model) has since [needed a sixth](a-strangers-reading.md), for admission beside a curtailment.

That is the bound. An operator's order for it needs what every order needs, whatever it orders: an event, which a test insists on, a subject for tickets, a call of the API and a command. And only the whole site can have a second figure that recounts keep. A bound on some racks is a named limit.

## Speed

**A wrong guess:** that making a row would cost nothing. It is 72 bytes, copied three times on its way out, and every submission asks of every feeder. Spare watts under a feeder went from 14 ns to 104, and making rows took 4% of the admitter's benchmarks. `PresentRoom` reads the same list of questions with no row.

| one answer, in ns on a busy machine | before | by a row | now |
|---|---|---|---|
| spare watts under a feeder with no cap | 12 | 67 | 9 |
| under one with a cap, which has five terms | 14 | 104 | 43 |
| whether a pool binds | 11 | 42 | 18 |

On the largest wired site, of 125,000 nodes and 12,000 limits, applying the wiring was then 10% slower. It asked twice for each node and pool whether the pool binds, and now asks once for each pool. These are three alternate runs on one core of a busy machine:

| in ms | before | after |
|---|---|---|
| apply the wiring | 778 to 818 | 692 to 861 |
| lose a source | 481 to 574 | 534 to 602 |
| lower a hall | 153 to 182 | 176 to 198 |

The last is still about a tenth slower. Its profile has the difference in looking nodes up and reading them, and the table is not among its costly calls. The cause was not found.

## What the test cannot see

`TestOnlyTheTableSetsABoundAgainstFloors` follows names through one function. It flags a subtraction or a comparison with a bound on one side and floors on the other, and it found four in the plan for curtailments that the review's pattern had missed. It cannot follow a figure into another function. Two such sums remain on purpose. `wiring` divides a limit by searching for the highest slice that fits after each loss, and `shed` chooses jobs against its own running total. Both are enforcers at work.
