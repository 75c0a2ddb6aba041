# An adopted job that ended in an outage was billed until the controllers came back

An independent tester (a model) found it in [the fix that dates an end by its note](missed-jobs-billed-wrongly.md). A job of 5 s was billed 32 s when its agent restarted during the outage. Two freezes of an agent in a row also added 3 to 4 s to some bills.

**Cause.** The agent removed an ended job's note at once, so the date was only in its memory. A second freeze dropped the dates of the first, and used up the second for which ends wait for the notes.

**Fix.** A note stays until its task has left the assignment. An agent that reaches no controller knows of no task and saves the job as missed work, so the next agent takes dates from that too. Dates outlast a later freeze, and the wait for the notes counts only time in which the agent looked. The new test showed that missed work lost its date in a second freeze too, which is also mended.

**Cost.** Notes stay a moment longer, or for the whole of an outage. An epilog that removes its note, or a reboot that empties `/run`, still leaves no date. The time is then marked as "at most", and the energy shows its gap, so neither is a wrong answer.

**Tests.** `TestAnEndThatNobodyHasHeardKeepsItsDateThroughRestarts` and `TestAnEndKeepsItsDateThroughASecondFreeze`.
