# A hung card kept calibration from ending

Found by an independent tester (a model). When one card hung, `splay calibrate` ignored SIGTERM, and the seven others stayed at their peak under its load.

**Cause.** It calls the cards one after another, and looked for a signal only between samples.

**Fix.** The load ends with the signal. If the measurement has not ended 6 s later, the backstop puts back the limits of all the cards at once. A call that takes a minute has the same effect with no signal.

**Test.** `TestCalibratePutsStandInCardsBackBesideOneThatHangs`.
