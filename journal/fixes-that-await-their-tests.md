# Fixes that were built and set aside

Several fixes were committed and undone in the next commit, so that they stayed in the history until they could be tested. Their rows stayed in the known issues meanwhile.

| commit | what it mends | what became of it |
|---|---|---|
| 94fc327a | Cuts, named limits and floors were confirmed beside failed or resting cards. | It returned. A tester then found five regressions in it, all in plain use, which were mended. |
| 9fe318c8 | Falls and rises passed the swing's budget. | It returned, and let a node overdraw its surge bucket on one seed of a thousand, which was mended. |
| 9754685e | Many silent nodes ended the loans of a dense site. | It returned. |
| 78a04bac | [Former members ran as a second cluster.](bugs/former-members-ran-as-a-second-cluster.md) | It is undone, since it could stop a site after an ordinary restart. |
| 5d07cb62 | The filler burnt nothing on a card whose memory was full. | It is undone, since it failed the commonest health check of a prolog. |
| d3111c89 | A slow sweep was scattered for nothing. | It is undone, since the swing then passed 3 U on several feeders. |
| dca1960a | Jobs give way to silent nodes' peaks that no loans cover. | It is undone, since it has not been tested. |

Each group of fixes passed its simulations, and nearly each then showed a tester a regression on real processes within half an hour. Most lay in what the simulator leaves out: enrolment, prologs, steady jobs that use some of their cards, and the order in which a daemon starts.
