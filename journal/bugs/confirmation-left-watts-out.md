# A confirmation of the caps left watts out

**Found by** an independent tester (a model), who read the code. A developer (a model) reproduced the first three on real processes with stand-in cards, under a cap of 14,000 W.

| case | the limits allowed | cause | fix |
|---|---|---|---|
| One node had six cards stuck high, and another had been unlimited since the backup. | 15,770 W | The peaks were checked against the floors alone. | The command refuses unless they fit beside the failed cards, under the site's cap and each feeder's. |
| `--force` was given for a forgotten node that did not fit, and another node had been unlimited. | 16,760 W | One flag dropped every unreported peak and every forgotten floor. | It passes over only what is refused. A refusal names both kinds at once. |
| A node with `peak_w: 400` on cards of 700 W had been unlimited. | 16,516 W | The backup had only the governed peak. | An agent reports the limit that its cards would get back, and that is reserved. |

The first two fixes are in the trial that the API makes on a copy of the state. A new rule in the applier would have changed the outcome of confirmations that are already in a log.

**`--force` after a plain confirmation frees nothing.** That is so, and the manual now says it. A script that repeats a forced confirmation after an unknown outcome would otherwise drop the peaks that its first try had reserved, which is the second bug again.

**Cost.** A forced confirmation now listens for 2.5 s too. An operator can no longer waive peaks that fit, and must start the agent or remove the node. A node's record has one more optional field, from format 2. Agents of earlier releases do not fill it.

**Tests.** `TestReservedPeaksMustFitBesideFailedAccelerators` and `TestTheLimitsThatANodeWouldGetBackAreReservedAfterARestore` in `state`, and in `test/e2e` `TestAForcedConfirmationReservesAllThatFits`, `TestAConfirmationCountsFailedAcceleratorsAndTheLimitsThatANodeGetsBack` and `TestABackupKnowsTheLimitsThatStandInCardsWouldGetBack`.
