# A node that kept calling was removed as powered off

Found by an independent tester (a model).

## How it showed

The answers to a node were lost, while its own requests arrived several times a second. Once its feeder had been recounted it showed as down, and `splay nodes remove --powered-off` succeeded. Two attempts of its job then ran side by side. Requests that took 2 s to arrive had the same effect.

The same tester noticed that the stale grant of a node that had just been revoked read as its floor, a few milliseconds old, while the node held more.

## The cause

The controllers listened for the node by watching the age of its grant. That age is renewed only by a request that is served and can be dated, so a request that was refused, passed to another server or shed left no trace. A revoked node's calls were noted, and were passed off as the age of a grant, which they say nothing about.

## The fix

A Host notes every request apart from the grant, and a read returns the latest that any Host has had, as `called_s`. The removal goes by that. A request that is shed under load is not opened, so it counts on trust. A revoked node's grant no longer has an age.

## What it costs

There is one more field in the message between Hosts and in the API. An allocator or controller of an earlier release reports only the requests that it serves.

## Tests

`TestANodeThatCallsAndHearsNoAnswerIsNotRemoved`, `TestAReadTellsOfACallThatWasNotServed` and `TestTheCallOfARevokedNodeDoesNotDateAGrant`.
