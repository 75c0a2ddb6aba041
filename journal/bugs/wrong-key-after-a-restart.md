# A controller that restarted blamed its nodes' keys

**Found by** an independent tester (a model), on real processes.

**How it showed.** For a moment after a controller's start, its log said "wrong key, or changed on the way" of sound nodes, and its count of refused datagrams rose.

**The cause.** A node's key depends on its era, which is in its record. Until the controller had applied its log, it tried the key of era 0.

**The fix.** Until it has caught up, a request that does not open is neither counted nor logged. After that, one from a node that is not listed is refused as unknown, since nothing can be said of its key.

**The cost.** A true forgery in that moment is not logged.

**The test** is `TestARequestIsNotCalledForgedBeforeTheControllerHasCaughtUp`.
