# The manual said that a warning pages

**Found by** an independent tester (a model). `SplaySwingBroken` stood under "Alerts that page", though its rule only warns, and `SplaySwingOverBound` pages after two minutes.

**Cause.** No test compared the manual's two sections with the rules. The entry has moved, and `TestTheManualSaysWhichAlertsPage` compares them.
