# A restrained task's children stayed nice

**Found by** a model. On a node without the `cpu` controller, a process that was forked while its task crowded a processor kept that niceness for good.

**Cause.** The supervisor took an inherited niceness for the one that the thread had chosen. It also gave a session its weight back only while one of the threads that it had changed was alive.

**Fix.** A new thread that has a niceness which the supervisor has just given is taken to have inherited it. Sessions are remembered by themselves.

**Cost.** A new thread that chooses that very niceness at that moment loses it.

**Test.** `TestAChildThatIsForkedWhileItsTaskIsRestrainedDoesNotStayNice`. Its first form raced a real supervisor, and once waited a minute in vain on a crowded machine, so the fix was undone for a while. It did not repeat in 540 runs on a crowded machine, and was never traced. One way is known: a task that is already nice is never restrained, and the test waited for that. The test now takes the supervisor's looks itself, and says which step failed.
