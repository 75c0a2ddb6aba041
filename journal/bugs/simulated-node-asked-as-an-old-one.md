# A simulated node asked for its tasks as an old agent does

An independent tester (a model) found two faults on nodes with `simulate: true`. A simulated job marked the agent as old, so `cancel --now` was refused. And after a restore the node checked in before it had stopped its later tasks, so two attempts ran at once.

Such a node first asks what each task is, to tell commands from simulated jobs. It asked with no claim, as an old agent does before a start. That is refused while a restore's hold stands, so the runner never got the new list, and knew of no task that it should have stopped.

The question is now marked as one that starts nothing, and the node does not check in until the runner has had the latest list. A simulated job, which has no process, may now draw during the hold, at the floor.

`TestASimulatedNodeOnlyReadsItsTasksAndIsBehindUntilItHas` shows it.
