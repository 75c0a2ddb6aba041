# A new seat went unlogged, and a stopped controller waited for an election

A rehearsal of CI failed in the test of a moved controller, which waited for version 3 of the membership in the log. The first guesses were a wedge, or a reissue that had shifted the versions. Neither was right: the test has no node, so nothing is reissued, and the seat was given. To keep reissues out of the log, the line had been limited to changes of addresses and voters, and a new seat changes neither. The test failed in 6 runs of 6. Now every change of a member is logged, with the seats, and the test waits for the seat itself.

Repeated runs of the neighbouring tests then failed once in 8. A strict read waits a second for an election, and did so even on a controller that had stopped for its old disk. A caller with a timeout of one second was then told that no controller answered. Such a controller now fails its reads at once, with the reason.

Tests: `TestTrustIsGivenThroughTheOldMachineOfAMovedController` and `TestASupersededControllerWaitsForNoElectionToFailARead`.
