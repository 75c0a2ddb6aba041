# Calibration ignored the agent's data directory

**Found by** an independent tester (a model), on stand-in cards.

**How it showed.** A node's `agent.yaml` named its own `data_dir`. `splay calibrate`, run as the manual says, took the node for one that is not enrolled and reserved nothing. The limits allowed 16,760 W under a cap of 14,000 W, and the record of ballast went where the agent never looks.

**Cause.** Calibration had only a flag, whose default was the default directory. `splay floor` and `splay unlimit` read the agent's file.

**Fix.** All three find the directory in one way, and calibration also tries the file's `controllers`. No other command uses the default directory.

**Cost.** `splay calibrate` gains `--config`.

**Test.** `TestTheCapCoversWhatStandInCardsCanDrawWhenSplayDoesNotLimitThem`.
