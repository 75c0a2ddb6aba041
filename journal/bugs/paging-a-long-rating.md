# Under a rating of minutes, a lasting overdraw never paged

**Found by** an independent tester (a model), as a regression from [the fix for rated sites](paging-a-rated-site.md). A site rated 1.25 times its cap for ten minutes drew 123% for hours, and nothing paged.

**Cause.** Both rules for a rating's energy had a fixed window. `surge_used_ratio` sums five minutes, and `SplayMeanDrawOverCap` allowed the whole rating afresh in every ten.

**Fix.** A recording rule carries the energy from one minute to the next, as the rating itself does, so it suits any duration. It drops the `instance` label, and so outlasts a change of leader. It is fed with a mean over ten minutes, since single scrapes of a healthy site are far apart.

**What was not done.** A longer window lets idle hours pay for a later overdraw, and no window suits both seconds and days. A sum in the leader would be lost at each election.

**Cost.** The page comes about 15 minutes after the rating is spent, and a lasting excess under 3% of the cap still needs `surge_used_ratio` to show it. The sum starts again if Prometheus is down for an hour. `surge_used_ratio` counted only five minutes of energy until [a later fix](surge-used-forgot-energy.md).

**Test.** The case of long ratings in `monitoring/alerts_test.yml`.
