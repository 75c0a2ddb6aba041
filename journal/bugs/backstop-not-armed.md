# A new backstop left the limits up when its guard died just then

**Found by** a developer (a model), in a run of CI beside busy loops. `TestStandInCardsAreFlooredWhenAgentAndGuardDieTogether` failed once, and the log said that the backstop was not armed.

**Cause.** A backstop takes its lock, makes its threads, says that it is ready, and is armed by its guard's answer. A guard that froze or died with its agent before it had answered left a running backstop that set no limit. On a busy machine that takes long enough to be hit.

**Fix.** The backstop is also armed if its parent still holds the node's lock once it has taken its own. That gives what the answer was for: whoever ends the guard and then the backstop is sure to find it.

**Cost.** None. A guard that dies with its agent before a new backstop has even taken its lock still leaves the limits up, which is the open bug of all three dying together.

**Tests.** The same test shows the fault only by chance. `TestABackstopThatIsNeverAnsweredActsOnlyForTheHolderOfTheLock` shows it every time.
