# The hang of one process was not ended

**Found by** an independent tester (a model), on real processes, in the fix for [lighter work](lighter-work-was-ended-as-hung.md).

One of a node's eight processes stopped. Its accelerator idled at 70 W, and the other seven waited in their exchange at 300 W. `--stall-after` never ended the job.

**Cause.** The agent compared the mean of the accelerators with the exchange, and the highest with an idle draw. A mix fits neither, so it passed for lighter work.

**Fix.** The mean of the accelerators that do not idle is compared too.

**What failed.** That alone made an evaluation on one accelerator pass for an exchange, as an older test showed. An evaluation that draws more than the exchange counts as work for a few seconds, and the rhythm meanwhile takes its draw for the exchange's. The same was true of an evaluation on all accelerators. So this judgement uses the exchange as it was when the task last computed in full.

**Cost.** Work on some accelerators at just the exchange's draw now passes for a hang, as it does on all of them. That is a known issue.

**Tests.** `TestOnlyALowDrawOrThatOfADeepExchangeIsClearlyNoWork`, and `TestLighterWorkOverAnExchangesDrawIsNoHang`, which was expected to fail until then.
