# Jobs that took shards passed the gate with no watts

An independent tester (a model) started eight jobs with `--gres=shard:4` under a cap that powered no accelerator.

**Cause.** The script and the service knew only the name `gpu`. Both also took a placement that they could not read for one with no accelerator.

**Fix.** `shard` and `mps` count for each accelerator that they touch. An item with no readable count stands for the whole node, and a job waits unless `scontrol` describes each of its nodes.

**Cost.** A job that joins a shared accelerator waits for that accelerator's watts again. Shards were run on Slurm 22.05.8 and 25.11.10, and MPS on neither.

**Tests.** `TestAPartOfAnAcceleratorNeedsItsWatts` and `TestAJobWhosePlacementIsNotUnderstoodWaits`.
