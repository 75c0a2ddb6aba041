# Adopted jobs ended too soon or never

An independent tester (a model) found that a restart of the kubelet or of the agent ended and renumbered jobs, and that a lost card or a missed epilog kept one running for ever.

**Cause.** A kubelet's empty list was believed, a gang was named after a parent that could end, and a card's last list and Slurm's notes were never tested.

**Fix.** A pod's note stays until the pod ends. The agent keeps its processes' gangs in a file, drops the processes that have ended, and asks `squeue` about a note whose accelerators are idle, less often the longer they are.

**Tests.** `TestTheAgentReadsTheGangsThatThePodsMake`, `TestAJobKeepsItsGangThroughARestartOfTheAgent`, `TestAnAcceleratorThatFailsOrHangsKeepsOnlyProcessesThatLive` and `TestANoteGoesOnlyWhenSlurmSaysThatItsJobHas`.
