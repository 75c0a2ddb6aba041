# Three attempts at open swings that failed

All figures are simulated, and none of this code was kept.

## The first gentle jobs

`TestTheFirstGentleJobsOnAnEmptySiteKeepTheSwing`. New jobs began at their floors with no probe, and were taken to swing by a tenth of their range until they showed more. On the test's site the widest minute went from 32 kW to 5.4 kW. The outside referee passed that, but splay's verdict did not, since the second start lifted the draw by about 5 kW. Over five minutes, goodput fell from 0.18 to 0.06 there, from 0.40 to 0.06 with exchanges of 1,200 W, and from 0.88 to 0.77 with the default jobs. The next step is to bound that second rise. The site with 1,200 W also breaks splay's verdict today.

## Hundreds of jobs that end in one instant

`TestHundredsOfJobsThatEndInOneInstantKeepTheSwing`. Every braced job had a least draw of 100 W under its compute phase, for as long as that lasted. That took the instant's dip from 48 kW to about 10. But the draw then sank for two more seconds, and four seeds of four broke, by 46 to 58 kW, where three had. The later sinking looks mendable. The rule would also apply to every large healthy site, at two more writes in each cycle.

## A faint swing under slow sensors

`TestAFaintSwingIsLevelledUnderSlowSensorsOnEverySeed` asks for 2.2 U, and another test asks for a goodput of 0.99 on that site. Such accelerators take no ballast, so only limits can help.

| change | seeds 3 to 6, in U | goodput |
|---|---|---|
| none | 2.53, 2.88, 2.26, 2.53 | 0.992 |
| the band lowers the level only slowly | 2.26, 2.75, 2.25, 2.15 | 0.993 |
| that, with no delays and no probes | 2.15, 2.58, 2.16, 2.26 | 0.993 |
| the first, with a clip at 0.95 of peak | 2.27, 2.83, 2.30, 1.90 | 0.9897 |

So most of it is the jobs' own wobble, which no limit flattens at that goodput.

## The fall of the bases

`TestASwingBudgetAllowsForAnyFallOfTheBases` was worked through, and nothing was built. With no meters, the site whose bases fall by 24 kW gives the same readings as one whose bases stay. Its accelerators have wobbled between 133 and 142 kW, and the budget is 15 kW. They would have to draw over 151 kW for the first site, and under 148 kW for the second. So a mend must flatten that wobble to 3 kW at all times, and even that fails once the bases can fall by two budgets. Only ballast on the processors, or running fewer nodes, would do then. The case of the default budget has room, and a held fall that rose for that doubt might mend it.
