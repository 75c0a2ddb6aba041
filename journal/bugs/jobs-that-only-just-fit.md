# Jobs that only just fit (open)

An independent reviewer (a model) found these two admitted in the journal, with no test.

**A job can be refused although it fits.** Seven accelerators on two nodes, of which `--nodelist` names one, are counted as eight. `TestAJobWithUnequalPartsIsTakenIfTheCapJustPowersIt` shows it. With both nodes named it is taken, and 6,000 seeds of the search against an oracle, which has only equal parts, found no other miss. The check at submission and the placement must be made exact together, or a refusal would become a wait without end. No fix was built.

**A verdict can miss a needless wait.** It counts each running job as spoiling a whole part of the waiting one, even where a limit has room for both. `TestAWaitIsABreachIfTheJobFitsOnlyInTheGaps` shows it. A job that fits only if it is spread over three racks was caught, against what [the earlier entry](verdict-blind-to-watts.md) suggests. An exact count needs each job's nodes in the records. No fix was built.
