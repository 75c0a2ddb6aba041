# An enrolment was called refused after it was made

An independent tester (a model) stopped the majority just after a node's enrolment had committed. The call ended with `unavailable`, which promises that nothing changed, while the node stayed listed and its floor reserved.

`Enrol` waits for the other nodes to hand back the floor, and used that code when they had not. It now answers `deadline_exceeded`, which leaves the outcome open. Agents repeat the call as before. `Adopt` had the same fault when it could not read back what it had stored. The other changes return no error after their entry.

`TestAnEnrolmentThatIsListedIsNotAnsweredAsARefusal` shows it.
