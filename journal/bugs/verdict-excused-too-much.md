# The verdict called a broken swing "held"

**Found by** an independent tester (a model).

**How it showed.** A run that swung by over 5 U was "held" because one event added 0.1 ms to the network's delay. So were runs that swung by 6 to 7 U as jobs started or a slack cap changed.

**Cause.** No window near a `set_network`, a `lock` or a fault of two controllers was judged. U was widened in any minute with a start, and every change of the cap and every ended job was allowed for. Any loss over 0.1% explained every lapse.

**Fix.** U is the jobs' own. Each allowance is the most that its cause can move the draw:

| cause | allowance |
|---|---|
| the network, or several controllers | the peak of the nodes that did lose their leases; the window is not judged only if all did |
| a `lock` | the sum of that group's swings |
| a change of the cap | the part of it under what the running jobs can use |
| jobs that end | their draw, less that of the queued jobs if there is ballast |

The verdict gives the whole swing first and names each allowance. A swing that passes only by them is "excused". Loss explains a lapse only if it could plausibly cost three renewals in a row, or if a controller fails too.

**Cost.** Some scenarios that passed now break, such as the first minute of gentle jobs on an empty site.

**Tests.** `TestEachCheckCanFailAndEachExcuseHolds` and `TestASwingThatIsExcusedIsNotSaidToHaveHeld` in `internal/lab/record`.

## Brief lapses added up to the whole site

A tester (a model) saw a stall's 9.3 U excused "because every node lost its lease", on a network where at most 2 of 24 nodes had none at once. The verdict had counted lapses over the whole run, and taken the count for a number of nodes. Each minute now has an allowance for the most nodes that had no lease at once, in it or in the 30 s before. `TestBriefLapsesOfAFewNodesExcuseNoStall` in `internal/lab/sim` shows it.
