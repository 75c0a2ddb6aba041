# Adopted jobs were billed for accelerators that they no longer had

**Found by** an independent tester (a model), in two ways. A Job that shrank from two pods of 4 to one on the same node was billed for 8 for as long as it ran. A Slurm job on a dead node was billed for 8 until the node returned, though the operator had declared it off.

**Cause.** A job kept its shape until another job wanted its accelerators, [for the sake of its rhythm](../adopting.md#gangs), and the bill followed the shape. And only its node or that node's removal could end an adopted task.

**Fix.** Both need format 6. A node whose task has had unused accelerators for 5 s declares its work as overdue, and the job's next attempt has only what is in use. That takes the whole gang's declarations, so pods that end together cost one attempt. To declare a node off ends its adopted tasks as lost, and forgets its work, so a later attempt is not placed there.

**Not chosen.** To shrink at once would cost two attempts for every pod that is replaced.

**What it costs.** Up to 5 s of the old size is still billed. A gang learns its rhythm again after each lasting shrink.

**Still open.** A job that begins and ends while its agent is down, and leaves no ended note, is not billed, and no gap says so. A gap for every absence of an agent would mark nearly every month, on sites whose notes miss nothing. The date of the notes' directory shows only its last change, and nothing after a reboot.

**Tests.** `TestAJobGivesUpTheAcceleratorsOfAPodThatIsNotReplaced`, `TestANodeThatIsDeclaredOffEndsItsAdoptedTasks`.
