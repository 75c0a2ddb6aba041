# The two verdicts disagreed on ended jobs under a set budget

**Found by** an independent tester (a model), on real processes with simulated accelerators and in the simulator.

**How it showed.** With a budget of 30 kW and no ballast, most jobs were cancelled. `splay swing` said "over the budget but excused", and `splay sim` said BROKEN of a like scenario. The manual's sentence could be read either way.

**Cause.** A run's verdict dropped the allowance for ended jobs under any set budget. The leader dropped it only where there is ballast.

**Fix.** The run's verdict follows the leader, and the manual gives both cases. A verdict may excuse what no controller could prevent, and nothing can hold up the draw of jobs that end on a site with no ballast. The whole swing is still given first, and the word is "excused", never "held".

**Not chosen.** The tester expected the live side to change. That would fire an alert at every large job's end which the operator could do nothing about, and `TestTheStatusAllowsForWhatEndedJobsDrew` requires the opposite.

**Cost.** Such a scenario now exits with 0, where it exited with 1. No scenario or simulated test of the project relied on that verdict under a set budget with no ballast.

**Tests.** Three cases of `TestEachCheckCanFailAndEachExcuseHolds` in `internal/lab/record`. The case with ballast is unchanged, and still broken.
