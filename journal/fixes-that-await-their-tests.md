# Fixes that were built and are not yet in the product

Each is one commit, which the next undoes, because it had not passed CI or had a tester. Each holds its own tests and journal files. Its rows are still in the known issues. Figures are simulated.

| commit | what it mends | what is left |
|---|---|---|
| 94fc327a | The search of limits loses a false "met". Cuts, named limits and floors are confirmed beside failed or resting cards, and never beside some cycling jobs. A machine enrols with no room after a restore. | Its last run of the searches did not report. |
| 9754685e | Many silent nodes end the loans of a dense site. | Its run of the simulations did not report. |

## Finds with no fix in the product

Independent testers (models) showed each on real processes with mock cards, and each passed with its trigger left out.

- **A cut is never confirmed beside a job that once drew more.** It warmed up at 700 W a card, and then computed for 2 s at 380 W in a cycle of 3 s. `works` in `agent/cut.go` wants 3 s in a row above the floor, and each exchange starts that again. 18f9e967 confirms the cut.
- **A cut is in force beside stalled cards that ignore their limits,** and 18 kW then saw 24.3. It takes a curtailment that holds, an earlier cap under the floors, a feeder's pending cut, or a stall at 280 W.
- **A borrower is killed when its lender's agent restarts,** if the lending job is under 120 s old. A lender that skips its pauses for 20 s does the same. 18f9e967 does not.
- **A job that grows during a cut of 14 s never gets its loan back.** A minute later it had 306 W a card, where the least level is 350.
