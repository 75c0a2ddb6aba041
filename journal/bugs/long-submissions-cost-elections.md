# Long submissions cost elections

A developer (a model) found it by trying what [the bound on readers](../readers-take-turns.md) left out. Three real controllers had a core each. For 20 s, 2,000 callers of 200 plain users sent submissions of 40 kB of JSON, all of which were refused. Each controller's leader changed or was lost over 30 times, and 9,000 calls got `unavailable`.

**Cause.** Changes took no turns. Decoding one such request takes milliseconds, so Raft waited behind hundreds of runnable goroutines.

**Fix.** Changes and nodes' calls are decoded in turns, on a quarter of the processors. The share is their own, so that readers cannot delay them. The same run then had no election after the first.

**Cost.** A change that cannot begin within 2 s gets `resource_exhausted`, and has changed nothing. The rate of short submissions was not measured again.

**Test.** `TestAChangeIsDecodedOnlyInItsTurn`, which was seen to fail without the fix.
