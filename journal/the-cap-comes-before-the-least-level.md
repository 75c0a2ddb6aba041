# The cap comes before the least level

## The problem

Commit c1e6f162 kept the least level beside a silent node by never withholding that node's peak from the loans that jobs were admitted on. On a site that is filled by power, those are all the loans. An independent tester (a model) measured what that cost promise 1.

Twelve nodes ran as real processes on mock cards, under a cap of 61.49 kW, and seven had jobs. All of splay's processes on one were killed, and its limits were then set to their peaks.

| build | draw | the other jobs' limits, of a least level of 350 W |
|---|---|---|
| fa28a8c2, whose feeder rests | 60.84 kW in both runs | 312 W |
| c1e6f162 | **62.74 kW** in both runs | about 350 W |
| this design | 60.2 to 61.1 kW over 12 s | about 315 W |

On a like site of eight nodes, where no loans could cover the peak, the cap was passed by 0.14 kW under fa28a8c2, 1.1 kW under c1e6f162 and 3.6 kW under 064e19d.

## The options

The other figures are simulated.

| option | result |
|---|---|
| Rest, as before. | The cap holds, but a start beside one silent node gets only an equal share, however much the site has. |
| **Withhold the loans that jobs need last, across the site, and admit beside the peaks.** | Chosen. Both promises hold on 70 seeded sites that have room for one node beside the peaks. |
| Admit beside the peaks on every site. | One dead node stops a small site's queue, and two older tests forbid that. So such a site keeps a known issue. |
| Admit beside the peaks only while they are under half of the cap's room. | 33 of 80 sites of 4 to 18 nodes left a job short. |
| Never rest while jobs are on loans. | Where the peaks took everything, jobs ran at 0.47 and not a resting feeder's 0.51. On a sealed site they ran at 0.34. So those feeders rest. |

A node that is heard keeps its allocation, and a full feeder's allocations follow its share up to the least level. So a site of many small feeders has few loans. With 14 of 24 nodes busy on 3 to 6 feeders, such a failure still passes the cap by 1.4 to 2.4%, and by 2.3 to 3.0% if the feeders rest as before.

## Protected jobs beside a silent node

Random sites showed ordinary jobs at their floors there, on both builds, and protected ones at 0.69 of their speed. The guess was that admission counted too little. That was half of it: a protected job now counts the silent peaks on any site.

The other half was in the cover. It kept every boost for the silent nodes, while the protected jobs' own nodes held them too. It then needed more than the share, and the feeder saved up for ever. The silent nodes' boosts are now bounded by what the known nodes leave of `Ever`. Of 100 seeds of `TestSearchForAProtectedStartThatSilentNodesLeaveShort`, only 45 still leaves a job short, at 723 W, with 16 protected accelerators on two feeders. That was [the same count in another place](review-of-the-covers-boosts.md#the-same-count-in-what-is-withheld).
