# How far the state can be split

## The problem

A design review of 0.5.0 (by a model) counted 641 methods on `state.State`, where Nomad's store has 342. It guessed that moving events, usage and read-only advice into packages of their own would bring that under 350. The aim was under 400. **It was missed:** there are about 690, since new features added more than these moves took away.

## What the call graph says

Before the moves there were 671 methods, and 582 of them were reachable from `Apply` or from a snapshot's encoding. Of the other 89, about half only return a field. So all the advice together is some 40 methods, and events and usage about 40 more. The guess was wrong: the methods are the applier's own rules.

## What moved

| to | what | what the state keeps |
|---|---|---|
| `usage` | The rows, the months, the spreading of a bill over them, and the report. It knows a job only by nine facts. | Four methods that find those facts. |
| `events` | The record's bounds, and all that controllers see: elections, silences, outages, notes and orders on the membership. | The events that are read off a job, a node or a setting, since those need the state's types. |

That took about ten methods off `State`. The 1,453 digests were equal, but for the last state of one test that now folds the table itself. With that test's one field set by hand, it was equal too.

## What was not done

| option | why not |
|---|---|
| Turn methods into functions that take a `*State`, or hang them on a second name for the same type. | The count falls and nothing is hidden from anything. |
| Move the advice: `Room`, `Reslice`, `GiveWays` and their like. | Most of it shares private helpers with the applier, which checks what was advised. Each move exports about as many methods as it removes, and the tests use the state's own rig. |
| Move the division of the named limits, the tickets, the census or the dependencies. | These are the real gain, at about 80, 18, 11 and 11 methods. Each needs `Node`, `Job` or `Command`, so those types must first move to a package beneath the state. That touches nearly every file, and cannot be done while others change them. It is the next step. |
