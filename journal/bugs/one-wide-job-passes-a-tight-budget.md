# One job that swings by six budgets sometimes passes the budget

This bug is open. All figures are simulated.

**Found** when `TestAJobThatSwingsByMoreThanTheBudgetReachesFullSpeed` failed on one of its three seeds after changes that had nothing to do with it.

**How it shows.** One job of four accelerators runs under a budget of 1 kW, with the seal off. Of 60 seeds, 8 swing by 1.8 to 2.9 kW. At f390a6ce, 4 swing by 2.4 to 3.0 kW, and so few runs cannot tell those rates apart. Each breach comes late in the run, when the job is near its full speed. Any change of the control moves it to other seeds, so that older test can fail again.

**Cause.** It was not traced, and was found too late for a mend to be tried.

**Test.** `TestAJobThatSwingsByMoreThanTheBudgetKeepsItOnEverySeed` is expected to fail.
