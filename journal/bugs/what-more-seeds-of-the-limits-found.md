# Open: what more seeds of the search of limits found

All of this is simulated, and was found by developers (models) who ran `TestLimitSearch`.

**A new machine enrols in a restore's hold (seed 1396).** With no wiring, the cluster knew nothing of a silent machine that drew 4 kW, and gave a newcomer a floor that the cap had no room for. Refusing every enrolment in such a hold would mend it, but that is also how a forgotten machine comes back, and nothing tells the two apart. No fix was built. The search's new check of rises now leaves such unknown machines out, which no independent checker has judged. `TestNoNewMachineEnrolsWhileARestoreMayLackOthers` is expected to fail.

**A confirmed cut is passed beside several bad cards (seeds 2119, 2310 and 3852).** Those were 3 of the seeds from 2001 to 4000. In each, one bad card is on a node that is silent, and the draw is 1 to 5% over. Two fail 120 ms after the order, so the guess is that the cut is confirmed before the Book notes a reported card. That was not traced. `TestACutHoldsBesideBadCardsOnHeardAndSilentNodes` replays them.

**The search loses a false "met".** Its loop overwrites the error that an actor sets between two steps, so a planted `Met = true` went uncaught. Joining the errors is the likely mend, and has not been run.
