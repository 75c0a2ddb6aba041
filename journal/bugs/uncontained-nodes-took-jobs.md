# A node that could not contain jobs took them

**How it showed.** An independent reviewer (a model) found this admitted in the manual. A job could escape on a node with no cgroups, and `--cpus` limited nothing without the `cpu` controller. Only a log said so.

**The cause.** Running without them was the default.

**The fix.** A node with real accelerators and no cgroups starts no task, and is set aside for each that it is given. One without the `cpu` controller fails a task that has `--cpus`. The operator allows either by naming it in `run_without`. Simulated nodes need no such word, since they exist to be run anywhere. Refusing to start the agent was rejected, since an upgrade would then leave running jobs at their floors.

**The cost.** Such a site must add that setting as it upgrades. Placement does not know which nodes lack the `cpu` controller, so on a mixed site a job can fail on one of them.

**The tests.** `TestANodeThatNeedsCgroupsStartsNoTaskWithoutThem`, `TestALimitThatCannotBeKeptStopsTheTaskFromStarting`, `TestARealNodeDoesWithoutOnlyTheContainmentThatItsFileNames`.
