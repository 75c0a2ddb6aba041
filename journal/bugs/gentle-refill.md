# Repowered nodes still pass 3 U with gentle jobs, now in minutes that no fault excuses (313bd43d)

This bug is open, and `TestGentleJobsThatLostPowerKeepTheSwing` shows it. An independent tester (a model) found it, and its report follows. Figures are simulated unless it says otherwise.

Promise 4. The row "many nodes come back from a loss of power" was removed, and CHANGELOG says that the refill keeps 3 U.

Trigger: a whole site (12 nodes, 24 jobs of 4, 2000/1600 W: the swing of the fix's own gentle test) loses power for 20 s.

Seen on 19b0c822: 4 of 4 seeds, 3.5 to 4.95 U, in a minute that begins about 45 s after the return; `splay sim` exits 1 and so does the referee. With exchange_w 1850: 11.8 U. Up to 1400 W it holds (9 of 9).

35a30e8c: 16 to 17 U raw, but inside the fault's allowance, so both judges passed it. The same jobs submitted to an empty site kept 3 U on two seeds and gave 3.01 U on a third (the open row of gentle first jobs), so the script's control is the site with no loss of power. The script gives 4.2 and 5.3 U on 58a96282.

Price: goodput over the 4 minutes after the return is 0.29-0.32 (was 0.98), the slowest job 0.12 (0.88); with 1400 W 0.33, with 1200 W 0.5. With 1850 W, 9 of 24 jobs are still queued 9 minutes later. (An empty site fills as slowly. The referee's "left waiting on an idle site" here is partly its own: jobs.csv has first starts only.)

Cause, from the trace (not confirmed by a patch): on an empty site the first jobs reach full draw at once (58 kW) and show their small swing. After the return they are held flat at 43 kW, under their exchanges, for 90 s. So ramp.startBudget (ramp.go) still assumes floor-to-peak swings and starts more, and all are then let up by that budget (43 -> 82 kW). Probably the feeder's band still counts the draw of the partly booted feeder as its lowest: 313bd43d shifts only the leader's history (ramp/feeders.go).

Tried, and no mend: undoing Feeder.floored(); probing every new task (agent/task.go `now != a.leased`); both.

If it is not mended, the row should come back for gentle jobs, with an expected failure.
