# A leader ends an attempt only on what it has watched

## The problem

Independent testers (models) had sound jobs ended in nine ways, and two attempts run at once in three. Most had one cause: a verdict rested on a time in which nobody had looked. The rule now is that **a verdict which ends an attempt needs stored evidence, or a whole span of this leader's own watching.** Where splay cannot tell work from a hang, it does not end the job.

`TestElectionSearch` and `TestAnElectionEndsNoJobAsHung` play each trial twice, the second time with an election at a random instant. That may end attempts later, and no others. All figures here are simulated.

## What a new leader may count

| option | result |
|---|---|
| Store when the site's last stall ended. | Not built. A fault of storage can stop the controllers too, and a stall that begins and ends with no leader leaves nothing to store. |
| Keep the witnesses' word for the time before the election, and have tasks call them from their start. | Not built. A task in its prolog, or behind a filter for UDP, has not called either. It gained 3 s, which the wait below now covers. |
| **Count from the election.** | Chosen. It deletes code and needs no new format. An election puts a hang's end off by up to a span, and a restart by up to a span and a half. |

What is only said, such as for how long a node has been silent, still counts from before the election.

## A cut, and then a freeze

A task's deadline is half a span after its last renewal. A freeze may begin until then and last a span, so nothing sooner than a span and a half keeps the promise.

| option | `giant-fails` after a death | why not, or why |
|---|---|---|
| 0.6.0 | 10.7 s | A freeze of just over half the span runs two attempts. |
| Excuse such a freeze in the promise. | 10.7 s | A weaker promise is no fix. |
| A term of two fifths of the span, and twice the questions | about 14.5 s, by arithmetic | A job outlasts shorter blips, and the leader must know which term each running task has. |
| Pause a task as soon as a renewal is late. | not built | Every restart of an agent would pause its jobs. |
| **Wait for the term and then the span.** | **15.5 s** | Chosen. **It misses the aim of 15 s.** |

Goodput went from 0.8736 to 0.8725, and the slowest job stayed at 0.449 and ballast at 10.9%. The swing rose from 60.0 to 66.5 kW under a budget of 72 kW. A crash still takes 1.2 s. Five limits of time in the tests rose with it: those of `TestWitnessSearch`, of two tests of the controller, of one of the simulator, and the check of recovery in `tools/promisecheck`. Two more tests failed by that wait, and only the whole of CI showed it. Among stalling servers a restart takes 29.6 s where it took 24.4 s. And the giant of 216 nodes, whose leader is killed 15 s after its node, restarts after 38.0 s where it took 10.8 s: the wait is not over by then, and the new leader begins it again. With the faults 21 s apart it takes 14.6 s. A leader that went by the stored time at which the task was given up could save most of the second wait, and [one now does much the same](the-giants-restart.md). The models of witnesses are unchanged, since the steps that prove a deadline are the same.

## Lighter work

Counting only a draw under a fifth of the range would be the plainest rule, but real exchanges draw 20% to 75% of the rating, and a hang may draw the same. So the exchange's own draw still counts, if it is under half of the range.

That passed the tester's case, and the simulator then ended an evaluation at 1,400 W of 2,000 W on a sealed site, where ballast hid it. So one accelerator of the first rank now peeks deep in the second half of the span.

| build | hangs ended within 30 s of their span: default budget, of 36 | an operator's budget, of 36 | sealed, of 48 | evaluations at 1,000 and 1,400 W ended, of 6 |
|---|---|---|---|---|
| 0.6.0 | 34 | 24 | 40 | not run |
| all the other changes | 34 | 24 | 40 | 3 |
| **and the deep peek** | 32 | 16 | 33 | 0 |

These are seeds 7000 to 7119 of `TestHangSearch`, on six nodes. The new misses are the price of the rule: on a small site the peek may have no room. The giant of `giant-fails` is restarted 62.9 s after its hang, where it was 61.9 s.

### Work that draws what a hang does

A rank that spins in a collective draws what it does in an exchange. Take one run in which a job hangs there, and another in which it evaluates its model at that same draw for longer than its span. Every reading, flag and count is the same in both until the span is over, so whatever ends the first ends the second. No independent checker has tried this proof.

We tried ending neither, by counting only an idle accelerator as hung. Seeds 1 to 30 of `TestHangSearch` then ended 2 hangs where they had ended 17, and three failed for a plain hang that was never ended. That leaves `--stall-after` nearly nothing to do, so it was not kept.

Only a sign other than power could tell the two apart, such as the job's output. We did not build that, since a hung job's watchdogs write too, and a quiet evaluation would still be ended.

## A slow set-up

A set-up that loads a checkpoint draws what one does that waits for a dead peer. A longer bound only moves the loss to a larger model, and a bound that grows with each retry still ends the first. Watching a task's reads would be one more guess about other programs. So no set-up is ended, and one that takes far longer than before raises the alert.

## A frozen sensor

With no noise configured, 6 of 99 trials with a bad sensor ended a working job.

| rule | false hangs | why not, or why |
|---|---|---|
| The reading must have moved in the second half of the span. | 0 | With no ballast nothing moves it, so a plain hang was never ended. |
| The same, only if ballast has burnt in the lull | 3 | Ballast that went out early left a plain hang unended, in 1 trial of 120. |
| **The reading must have followed the ballast that did burn.** | 4 | Chosen. [The count of energy mends the rest](bugs/a-frozen-sensor-passed-for-a-hang.md). |
| Burn a little in order to test the sensor. | not built | The operator may have forbidden ballast. |

## Wrong guesses

- **That a longer watch only delays.** In seed 1 of `TestStopSearch` the jobs that worked ended during it, and two hangs became a stall of the site for ever.
- **That a masked accelerator could be taken to draw its exchange.** The exchange had been learnt too high, so a peek that showed the true draw looked like lighter work. Only readings over the ballast count now.
- **That a rhythm's exchange stands still in a lull.** It came to equal the evaluation's draw, so it is now learnt only during work.
- **That `TestStopSearch` made no job hang in its set-up.** Seed 1009 came to, after other changes had shifted its timing, and the search still demanded that attempt's end. It now demands the alert instead, and only of an attempt that was struck within 10 s of its placement. The missing end is a known issue.
