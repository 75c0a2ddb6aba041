# A drain of many feeders passes the swing (open)

**Found by** an independent tester (a model).

**How it shows.** On a simulated site of 64 nodes and eight feeders, 240 jobs end over about 25 s and leave four small ones. With no fault, the draw swings by 208 kW, or 4.4 U.

**Cause.** It has not been traced, and there was no time to try a fix.

**Test.** `TestADrainOfEightFeedersKeepsTheSwing`, which is expected to fail.
