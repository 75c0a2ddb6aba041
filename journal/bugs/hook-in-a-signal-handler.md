# A call of the hook from a signal handler hung the job

**Found by** an independent tester (a model). A handler that asked `splay.checkpoint()` while the loop was in `splay.compute()` never returned.

**Cause.** The connection's lock was not reentrant, and a handler runs on the thread that holds it.

**Fix.** The lock is reentrant, and a call that interrupts another goes without the agent, so its checkpoint does not wait for a turn. A handler that raises drops the connection, whose unread reply would pass for the next one.

**Test.** `test_a_signal_handler_may_call_during_a_call` and the test after it, in `python/tests/test_hook.py`.
