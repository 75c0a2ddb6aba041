# A running job could not be signalled once its node had a prolog

**How it showed.** An independent tester (a model), who was sent to break the fixes of 0.7.0, added a prolog to a node whose job was running. `splay signal` then said that the command had yet to begin, for as long as it ran. So it did after the restore of a backup from during a prolog. 0.6.0 did not do this.

**The cause.** The mend for a signal during the prolog inferred the prolog from the node's present settings, and from a report that a node sends only once.

**The fix.** The attempt notes at its claim that it has a prolog to wait for, and a restore clears that.

**The cost.** Just after a restore, a signal can again meet a job in its prolog.

**The test.** `TestOnlyAPrologThatMayStillRunRefusesASignal`.
