# Open: a restrained task's children stayed nice

**The fix below is in 500ded16, and was undone with its test.** On a crowded machine the test once waited a minute in vain. Whether the fix or the test was at fault was not traced.

**Found by** a model. On a node without the `cpu` controller, a process that was forked while its task crowded a processor kept that niceness for good.

**Cause.** The supervisor took an inherited niceness for the one that the thread had chosen. It also gave a session its weight back only while one of the threads that it had changed was alive.

**Fix.** A new thread that has a niceness which the supervisor has just given is taken to have inherited it. Sessions are remembered by themselves.

**Cost.** A new thread that chooses that very niceness at that moment loses it.

**Test.** `TestAChildThatIsForkedWhileItsTaskIsRestrainedDoesNotStayNice`.
