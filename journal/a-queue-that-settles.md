# A queue that settles

Testers found two loops of preemptions and five ways for later jobs to starve an earlier one. Each lay where two features met, and two parts of the admitter gave different answers to whether a job could have some room. All figures here are simulated.

## The search

`TestGuaranteeSearch` watches for seven minutes, and a front job stalls after ten. `TestTheQueueSettles` crowds a small site with endless jobs, stops all input, and strides through twelve hours. It asks three things: that the preemptions stop, that each one serves its job or a job that goes before it, and that no job waits beside room that it could have.

| the search | seeds | loops | other failures |
|---|---|---|---|
| My first mix, which asked only for the first and the last | 600 | 0 | 0 |
| Sizes in whole nodes, early small jobs, a silent node under a tight cap | 3,000 | 8 | 41 |
| Watts kept beside silent nodes, a right to pass a fence that lapses, a project's preemptor first | 3,000 | 1 | 27 |
| The same, excusing a preemption whose room a job ahead took | 8,000 | 2 | 6 |
| All the fixes of `admit/holdback.go` and of spares | 5,000 | 1, which a fix had made | 5 |
| No new spare while watts are awaited, and twelve hours in place of four | 12,000 | 0 | 5 |
| The oldest job and an outranked restart respect a preemption | 12,000 | 0 | 0 |

The first mix found nothing, though both loops were there. The second question is much the most sensitive, since a loop is a wasted preemption that happens to repeat. As I first put it, it was too strict: an urgent job may take the room that a lesser one has made. Two failures at four hours were no faults. Each stalled job has a patience of up to two hours, and they follow each other.

The search has no connectors, and its jobs never end, so it cannot see a sweep starve a job. `holdback_test.go` does. Its judge of room leaves out gangs, tight caps, and jobs that share a quota or a limit with another that waits.

## Who gets the room that a preemption makes

A project's job H stops the project's job L, and a stranger X outranks both. I tried only the third of these.

| option | why |
|---|---|
| H's right to pass X lapses. | Not enough. X stalls after ten minutes, H preempts again, and the loop is only slower. |
| H preempts nobody if X would take the room. | L then runs for ever ahead of H, for the sake of a job that cannot start. |
| H goes first while its victims leave, if it uses what is left of its project's guarantee. | Chosen. It needs no new memory, and changes nothing on a site with no guarantees. |

I first let H go ahead only while no job within a guarantee waited. A stalled one then brought the loop back, once in 75 minutes. So H also goes first if it is wholly within its guarantee once its victims have gone.

## A wrong guess

I took the loop beside a silent node for mended when the search and a tester's 120 seeds passed. A plain test of the tester's own site then showed the urgent job waiting for ever. Its trial start was judged on the state of the moment, in which some victims had gone and some had not. It is now judged on the state that they will leave.

## Limits that two lines share

To hold the other line back only while the first job does not fit is not enough, since one small job starts whenever it does. So a job is held if the first would not fit after it. The two lines' first jobs are ordered by fairness and not by age, or one user's thousand old jobs would shut out a teammate.

An ordinary job could have counted as within the guarantee beside its project's preemptible jobs, and made borrowers of them. That changes the applier and the proof against loops, so I held the sweep back instead.

There is still no single predicate. `queue.ready` answers for limits, and `round.place` for nodes, but the choice of spares has tests of its own, which now agree with a restart's.

## What it cost

`tools/replay` ran the Microsoft trace as five teams, before and after.

| jobs | in use before | after | late waits before | after |
|---|---|---|---|---|
| all preemptible, weeks 1 to 3, and week 1 split | 96.7% to 99.1% | the same | 71 of 1,598 | the same |
| three in ten not preemptible, weeks 0 to 7 | 96.64% | 96.64% | 94 of 1,754 | 101 of 1,737 |

Single weeks went both ways: week 1 from 27 late waits to 39, and week 3 from 65 to 55. I did not trace the difference.

On a crowded machine, three runs of `BenchmarkTurnover` overlapped before and after. With 1,000 guarantees, one run of `BenchmarkTurnoverOfProjects` went from 151 to 164 µs a job. Each change now ranks both of a project's subqueues.
