# A task that waited for the corridor was forgotten by the next agent

**Found by** seed 1037 of `TestRaisedSearch`. A gang stayed "running" for ever with one rank never started.

An agent leaves its list of tasks to the next, which takes it up with no server if a ceiling or a protected job needs that. The list bore the version of the whole assignment, but lacked the tasks that were waiting for the corridor. A server sends an assignment only if it is later than the node's, so it never sent the rest. This could always happen during a curtailment, and became likelier once every sealed node left such a list.

To put the waiting tasks in the list was rejected: with no server's word the node counts as unsealed, so they would have started outside the ledger. The list now counts as the version before its own, and the server's first answer completes it. The test is `TestATaskThatWaitedUnderTheLastAgentStillStarts`.

That fix exposed an older data race, which the race detector found in CI. The agent writes each new assignment over its last, and the list that it took up was the very one that the daemon saves on another goroutine. With the lower version, every such list was overwritten. The agent now takes a copy, which `TestAnAgentDoesNotWriteOverTheTasksThatItInherited` shows.
