# A restore test stopped its agent too soon

`TestASealedNodeWhoseAgentRestartsAfterARestoreReachesItsFloorAtTheGridsPace` failed now and then, with a fall of 4.5 kW in 2 µs. The restarted agent had joined the restored cluster at once, so the first guess was a race in its descent. That was wrong. With 16 to 48 copies on four cores the test failed 13 times in 32, for two reasons in its set-up.

**The node had fallen before the restore.** An agent that starts from the floor cannot know what an earlier one pledged. So for `lease.LongestPledge`, 1.84 s, it keeps no watts as its lease ends. The test raised the node to 16 kW under a wide budget, tightened the limit and stopped the agent, sometimes all within that time. The guard's record then showed `Kept: 0` and every limit at the floor, and the next agent rightly had nothing to descend from. `splay swing` does not call the limit guaranteed so soon after it is tightened. Every test in that file had the same set-up, which now waits until the node would keep its allocation.

It was not examined whether such a fall can pass a limit that is guaranteed. The node returns to a floor at which it stood under two seconds before.

**Simulated accelerators restart with their agent.** The new ones are idle until the guard gives them the last one's settings, and the test could take that moment for the fall. It now requires that the draw is high as the first agent stops and again under the second, and only then times the fall.
