# Fixes that were built and are not yet in the product

Each is one commit, which the next undoes, because it had not passed CI or had a tester. Each holds its own tests and journal files. Its rows are still in the known issues. Figures are simulated.

| commit | what it mends | what is left |
|---|---|---|
| 9754685e | Many silent nodes end the loans of a dense site. | Its run of the simulations did not report. |

## Finds with no fix in the product

Independent testers (models) showed each on real processes with mock cards, and each passed with its trigger left out.

- **A borrower is killed when its lender's agent restarts,** if the lending job is under 120 s old. A lender that skips its pauses for 20 s does the same. 18f9e967 does not.
- **A job that grows during a cut of 14 s never gets its loan back.** A minute later it had 306 W a card, where the least level is 350.
