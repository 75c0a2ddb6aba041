# A node's report waited for the upgrade

**Found by** an independent tester (a model).

**How it showed.** During an upgrade from c5e4e74, the controllers refused for 15 s the report of a node in mode `adopt` whose `hardware.peak_w` was under its cards' own limits. A card that failed meanwhile was named late.

**Cause.** The report has gained `ungoverned_peak_w`, which earlier controllers may drop, but the client did not count it among such fields, and had them read the request strictly.

**Fix.** It counts it now, at no cost.

**Test.** A case in `client/strict_test.go`.
