# The Python client hung up on a slow refusal

**Found by** a developer (a model), by reading, after the same fault had been mended in the Go client.

`RemoveNode` and `DeclareOff` listen for the node before they answer. With a short timeout, the client gave the last try only the 1.5 s that other changes get, and reported an unknown outcome for a call that was about to be refused.

**Fix.** Those two calls get 5 s more, as in Go. That is also the cost, when a controller is frozen.

**Test.** `test_a_removal_is_given_the_time_to_find_that_its_node_calls` in `python/tests/test_client.py`, which fails without the fix.
