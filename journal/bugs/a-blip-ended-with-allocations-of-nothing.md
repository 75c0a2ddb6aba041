# A blip ended with allocations of nothing

**Found by** an independent tester (a model), on real processes with mock cards. After about a third of outages of a second or more, a whole feeder dropped to its floor for up to 0.7 s, protected jobs too. A second outage in that moment kept it there. The release has the same fault.

**Cause.** A share that follows demand may drift a little under what the allocations come to. With all of its nodes silent, the leader then left the nodes that it heard, of which there were none, a Part of 0. They all took that as they returned.

**Fix.** While no cut, new floor or failed accelerator waits for the watts, a new silence lowers nobody's Part for 4 s, by [the same means](controllers-that-returned-in-a-ramp-floored-a-sealed-site.md) as in a sealed site's ramp. By then the share has room for it. And a Part is never lowered under an equal one while no node is heard.

**Cost.** Another feeder can wait those 4 s for the watts.

**Test.** `TestAFeederKeepsItsAllocationsAsABlipEnds`, whose four cases were seen to fail without the fix.
