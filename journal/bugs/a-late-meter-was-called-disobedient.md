# A store whose meter was shown late was called disobedient

**Found by** an independent tester (a model), on real processes. A sound plant showed its meter a second late. After a plain cut it "had not followed its orders", and was counted on for a third of its power. 0.6.0 had no such judgement.

**The cause.** The feed was compared with the bands since the reading's age. That is the age of the heartbeat, and the meter's figure may be older. Four polls of the old feed beside a new band were four misses.

**The fix.** The feed is compared with all the bands of the 2.5 s in which a reading can have been made.

**The cost.** A store is judged up to 2 s later after its first order, and after a jump of its band. `TestStoreDefectSearch` keeps its 12 s.

**Test.** `TestAStoreWhoseMeterIsShownLateIsNotDoubtedAfterACut`.
