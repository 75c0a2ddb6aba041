# A window of 3 s lost sound gangs

**The problem.** Every gang with a time limit had to begin within 3 s of [its release](../gangs-start-at-a-barrier.md). An independent tester (a model) ran a gang of two nodes with `--time 1h` on real processes:

| fault | with 3 s | now |
|---|---|---|
| The controller's disk takes 0.9 s over each sync. | Five attempts in a row were lost, and a sound node "never started its task". | done at the first attempt |
| A node's disk takes 1.6 s to sync, rename or remove. | Every attempt was lost, and the other rank's command ran each time. | done at the first attempt |
| An agent that waits at the barrier is down for 4 s, or frozen for 6 s. | The other rank's command ran twice. | done at the first attempt |

064e19d ran the first two at the first attempt. Nothing would have ended them but the 21st loss, which fails the job.

**The causes.** A rank dates the release by its last question, so the time that its claim took to commit was counted, though nobody could begin meanwhile. Two removals of files lay between the release and the command. And the window was the same for a job of 6 s and one of a day.

| change | what it gains |
|---|---|
| While a claim is unanswered, the rank asks beside it once a second. A read needs no disk. | A slow disk at the controllers uses up about a second of any window. |
| The claim's file is removed after the launch. | One call to the disk lies in the window, and not two. That one keeps the next agent from beginning the task again. |
| The window is a twentieth of the limit, from 3 s to a minute. | A long job rides out a frozen agent. |
| The mark of a waiting task keeps the time of its first answer. | Without it, an agent that came back to a released gang knew no date, and lost the attempt however wide the window. |
| The window doubles with each loss. | A short job starts in the end wherever a start takes under a minute. |

The invariant is unchanged, with another window. The changes were run together on real processes, and each by itself only in the packages' tests.

**Options that lost.** A late rank could begin, and take its doubt off its own limit. That fails a job early whenever no peer had begun. No window at all brings back the late rank that outruns an unheard gang without bound.

**What it costs.** A late rank can pass its gang's limit by up to a minute, but only while no earlier rank is heard. A failure in the last window before the limit is taken for the limit if its node reboots or the site clock steps, and that window is now longer. A job with a limit of a minute or less still loses an attempt to a stall of over 3 s.

**A wrong guess.** Widening the window looked like a change of one figure. `TestBarrierSearch`, run with a second limit whose window is 15 s, failed at seed 1,708: the failure of a rank whose node had rebooted was dated as if it had begun within 3 s, and so used a retry. It is now dated by the window. Blame for a rank that never began still goes by 3 s, or else its peer's failure would be charged to the job.
