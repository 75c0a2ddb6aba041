# Jobs that only just fit

An independent reviewer (a model) found these two admitted in the journal, with no test. Each then had a test that was expected to fail.

## A job was refused although it fitted

**How it showed.** Seven accelerators on two nodes, of which `--nodelist` named one, were refused under a cap that powered seven. `--within` had the same fault.

**Cause.** Each part counted as the largest, since placement is greedy and could have missed a tighter fit. A refusal would then have become a wait without end.

**Fix.** The packer that both sides use for other jobs can now be told of nodes that it must take. From format 4 on, the check of a submission asks it, and so does placement when its greedy tries fail.

**Cost.** That last try looks at every free node.

**Tests.** `TestAJobWithUnequalPartsIsTakenIfTheCapJustPowersIt`. `TestSearchForAJobWithUnequalPartsThatIsMisjudged` compares 3,000 sites with a search of all placements. It caught the first version, which looked only at the listed nodes.

## A verdict missed a needless wait

**Cause.** It counted each running job as spoiling a whole part of the waiting one, and wanted empty nodes for every even job.

**Fix.** A run's records now say where each job ran, and the watts are counted there. Where they do not, as for a job that ran twice, a single tier's spare watts are allowed for. A job of one node also fits if the mean of what is free on the nodes is enough, on a site with no feeders' caps.

**Cost.** A simulation keeps eight bytes for each task.

**Test.** `TestAWaitIsABreachIfTheJobFitsOnlyInTheGaps`.
