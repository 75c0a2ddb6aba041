# The Python hook swallowed what a signal handler raised

**Found by** an independent tester (a model). A handler that raised `TimeoutError` during a call of the hook lost its exception in 45 of 300 tries, and the job went on.

**Cause.** A handler runs inside whatever call it interrupts. The hook took every `OSError` and `ValueError` for a fault of the connection, and `TimeoutError` is also what its own socket raises.

**Fix.** Neither the type, the text nor the error number tells the two apart, but a handler leaves its frame in the traceback. An error is swallowed only if all of its frames are the hook's or those of the package that supplies the socket, which may be gevent.

**Test.** `test_what_a_signal_handler_raises_is_not_taken_for_the_agents_fault` in `python/tests/test_hook.py`.
