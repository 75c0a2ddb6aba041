# The Python hook swallowed what a signal handler raised

**Found by** an independent tester (a model). A handler that raised `TimeoutError` during a call of the hook lost its exception in 45 of 300 tries, and the job went on.

**Cause.** A handler runs inside whatever call it interrupts. The hook took every `OSError` and `ValueError` for a fault of the connection, and `TimeoutError` is also what its own socket raises.

**Fix.** Neither the type, the text nor the error number tells the two apart, but a handler leaves its frame in the traceback. An error is swallowed only if all of its frames are the hook's or those of the package that supplies the socket, which may be gevent.

**Test.** `test_what_a_signal_handler_raises_is_not_taken_for_the_agents_fault` in `python/tests/test_hook.py`.

**Later.** An independent tester (a model) found that the hook then raised into the job if the agent was away and a library had wrapped a method of the socket, whose frame passed for a handler's. A frame now counts as a handler's only if its code is that of an installed handler, or if it was given the frame that it interrupted. `test_an_absent_agent_raises_nothing_through_a_wrapped_socket` shows it.
