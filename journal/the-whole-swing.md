# Every figure called the swing is the whole swing

**The problem.** Independent testers (models) found figures that left out what a grid would have seen.

| figure | shown | true | cause |
|---|---|---|---|
| `splay swing` and its metric, 16 s after a raised cap | 2.2 kW | 16.7 kW | The window began anew once power had returned. |
| `swing_w` and `splay compare`, with an outage | 0.79 MW | 34.3 MW | Minutes that are not judged were not measured either. |
| `compare`'s swing in U | after allowances | | It was printed beside the whole swing in watts. |
| "Steepest second" | 29.52 kW | at most 29.47 kW | Its oldest second began before the swing's minute. |
| The status's chart | flat | a fall by half | Its top was the present cap. |
| The verdict on a cut under the floors | "cap held" | never cut | The cluster refused the order, and the judge knew that it would. |
| `fixed` beside its roofline | 0.7096 beside 0.6927 | | That roofline bounds only schemes of grants. |

**The rule.** A measurement never leaves anything out. What is excused is a named allowance beside it, in the bound. The allowance for a return of power is the whole swing less the swing with no draw compared across the return, so the alerts fire exactly when they did before.

**Silent nodes** cannot be measured. To count them as drawing nothing would show a partition as a fall that never happened, and to count their last draw would hide a loss of power. The figure stays the least that the swing can have been, and now says so.

**A raised cap under an operator's budget** climbed at 27 times that budget, and the verdict excused it. Nothing forces that rise, and it would come at the end of every curtailment. The band now gets no credit for it, and neither judge allows for it. The default budget keeps the quick rise, since it stands for no grid's limit.

**The reason for ballast** was that of the last four seconds, and was left out under 0.2% of the draw. So it stood beside "0 W", and was missing beside small burns. It is now given exactly while ballast burns. A stall was known only by its alarm, which goes by the budget and fades, so a stall under a low cap, or a long one, was called readiness. It now also goes by the part of the jobs that is paused.

## Stalls were learnt as a rhythm

After two stalls 70 s apart, each node reported a pause every 16 to 23 cycles. The leader already told a lone stall from a checkpoint, by its releasing at one instant jobs that it had caught at different times. It did not ask that of a pattern. These are 48 jobs of 3 s, simulated:

| stalls of | shown as in step, before | after | delay for each job after the second, before | after |
|---|---|---|---|---|
| 5 s | 180 s | never | 1.7 s | 1.6 s |
| 20 s | 120 s | never | 10.6 s | 1.9 s |

What is left parts the cycles, which a stall really does put in step.

To wait for a third pause before believing in a pattern was not tried. It would fail on three stalls, and would leave real checkpoints in step for longer. A node also went on reporting a rare pause for three periods after it had failed to come, and now stops at once.

Jobs that are already in step when a stall catches them cannot be told from jobs that take a checkpoint.

## Two rows on the allowances

**A return to `auto`** judged the minute before it by 3 U. The budget of a minute is now the widest that was in force in it, whichever kind is in force now.

**A start hid an end.** [An earlier attempt](bugs/a-start-hid-an-end.md) counted the ends, and excused a broken swing. I repeated that attempt before I read its entry, and the test of a tight cap caught it. Each allocator now counts the turnover: what newcomers come to draw in their first minute, less what ended jobs drew. Jobs that are replaced cancel in that count, and a running job's changes do not enter it. The count alone allowed 62 kW for a fall of 44 kW under a tight cap, where the other jobs take up the watts. So it is bounded by the fall in all jobs' highest draws from just before the end.

## The rules in detail, as of 0.6.0

A live site knows U only from what its nodes have seen. So `splay swing` also allows for noise, and for jobs that start before most have shown a swing. It takes an ended job's draw to be the most that the job drew over idle in its last minute, or its accelerators' peak if their sensors had failed.
