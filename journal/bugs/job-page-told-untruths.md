# A job's page contradicted itself, and `splay up` backdated its jobs

**Found by** two studies (by models), as users. A search of 24 seeded simulations then showed both faults of the page, and no other of their kind.

## "Nothing holds it back" at half speed

The first guess was a limit that had just been raised. It was the job's first report, in 22 of the 24 runs. That report has the floor as its limit and a speed of 0.46 to 0.54, which is estimated from what is assumed of any job. The reason was given only if the job had been seen to draw about its limit, and it had been seen to draw nothing. It lasted for up to 3 s.

A job that has shown no draw now has no speed, and is told that it is starting. Beyond that, an estimate under 0.98 always brings a reason, so the two cannot disagree again whatever the estimator does.

## The draw halved as the rhythm was found

A report gives the draw since the one before, and the leader summed reports into whole cycles only from the first that had a rhythm. Until one cycle had been summed it showed the latest report, which was an exchange: 513 W and 501 W beside a true 1,100 W, for 3 s each.

The leader now keeps every job's last 40 draws, and takes the mean over the last whole cycles when it is asked. That is 640 bytes a job. Before a rhythm is known there is no cycle to average over, so the figure is the mean of the last 3 s.

## The jobs of `splay up` had run for two minutes at once

A simulated site's first jobs are started two minutes in the past, so that the ramp counts them as settled. To start them at the founding would spend the swing budget on them, and a newcomer's first job would wait. So the ramp keeps the early start, and every date that a user sees is the founding's.

**Tests.** `TestAJobWithNoReasonIsAtFullSpeed`, which also checks the true speed, and `TestAJobsDrawHoldsSteadyAsItsRhythmIsFound` in `sim`; `TestADemonstrationsJobsBeginAtTheFounding` in `genesis`.
