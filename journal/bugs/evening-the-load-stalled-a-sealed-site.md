# Evening the load stalled a sealed site

A developer (a model) starved the agents of 864 live, sealed nodes from 26 s to 41 s, with `tools/fullsite`. Every lease was back at once. But the draw stood flat until 148 s, and a gang waited 125 s to start.

**Cause.** Late guards may have floored their nodes, so the ledger was past its bound, and rightly waited for that to leave its window of a minute. The nodes had also strayed, so their feeder had been moved. A minute later the leader moved it back, to even the load. A new keeper counts the whole past as if it had held until then, so the minute began again.

**Fix.** A primary tells the leader that its ledger is past a bound. Meanwhile the feeder is moved only if that primary is down, behind, overloaded or out of its nodes' reach. In the same run the draw then rose from 102 s, and the gang waited 83 s.

**Cost.** The servers' loads can stay uneven for a window longer.

**Test.** `TestAFeederWhoseCorridorIsOverdrawnIsNotMovedOnlyToEvenTheLoad`, which was seen to fail without the fix.
