# Python's `wait` outlasted its timeout in an outage

**How it showed.** An independent tester (a model) called `wait(id, timeout=2)` while no controller answered. It raised after 17 s.

**The cause.** Each call goes on trying for the client's own 15 s beyond the time that it waits.

**The fix.** `wait` gives each call only the time that is left, and one second for the answer.

**The cost.** None.

**The test.** `test_a_wait_does_not_outlast_its_timeout_in_an_outage`, in the Python client's tests.
