# What a store is trusted for

Testers with a Modbus plant of their own showed eleven faults of the store on real processes, among them [a feed over the cap](bugs/a-store-took-the-feed-over-the-cap.md), [cuts that were not in force](bugs/in-force-beside-a-stores-order.md) and [a store that did nothing](bugs/a-store-that-did-nothing-was-counted-on.md). Our own search had found none of them. Its store always followed its orders, and a wrong meter misled only splay, while the simulated plant went on steering by the truth. It now steers by its own meter, and can be derated, overstay a term, or sit behind a gateway that stalls.

Figures are simulated unless they say otherwise, each from one run. No real battery was used.

## The last possible order

**The invariant: the lease table's note covers an order from before it is sent until it is known to have lapsed or been replaced.**

| option | what came of it |
|---|---|
| Withhold a recount's last step, as 0.6.0 does. | It misses every bound that needs no recount, and lives in one leader's memory. To wait in that way for a silent gateway would also stop all leases from being minted. It stays only for format 5, during an upgrade. |
| Have the note hold back the cap that the grants are known to fit. | Nodes read that figure, and curtail themselves by it, so a dead store would slow the jobs. Read, and not built. |
| **A note that only the proofs count.** | Kept. The grants fall as soon as ever, and only the words "in force" and "met" wait. |
| Take every exchange that failed for an order that may still arrive. | No cut would be in force for as long as a store was silent, which our search of stores forbids. Not built. |
| **Read a register before each write.** | Kept. A plant that fell silent between two exchanges, which is nearly always, is then sent no order, and a cut waits 3.5 s as before. Only a silence that begins at the write leaves a doubt. |
| Give such a doubt an end, such as ten minutes. | Any figure is a guess about somebody's gateway. The operator ends it by taking the store out of the wiring. |

Notes are numbered, and one applies only on top of the one before. A lower note that is still on its way bounds new orders already. A new leader sends none until a note of its own has been applied, and so all of its predecessor's.

## Counting on what it has shown

| option | what came of it |
|---|---|
| Read more of SunSpec's states. | Needed, and not enough: a plant that heat has derated need not say so. |
| Refuse the store for a while, as its meter is refused, and then try it again. | Each try would pass the limit as the first failure does, which is by three times. Not built. |
| **Count on the power that it has shown, and narrow the band so that it can show more.** | Kept. A trial that fails leaves the feed within the corridor. A store that woke from standby had cut the ballast to under a tenth within 20 s. |
| Begin every leader's term with nothing shown. | It would end the one breach that is left for a store that was idle from the start, at the price of ballast after every election. Not run. |

## Recharging under the cap

The nodes repay a surge in the dips after it, and a store that fills the dips takes that away. Bounding only the band's middle by the cap is not enough, since training draws long shallow peaks and short deep dips, so the feed's mean lies above the middle. The band's top is now the cap. A store that is too weak or too empty to give the peaks can still run up a debt, so the bottom also sinks with the debt that the meter shows.

## Wrong guesses

- We first opened a new band a whole budget wide about the load. That filled its ledger, so the store could not begin to recharge for a minute. It now opens where the feed has really been.
- Taking the allowance from a store whose meter had frozen left it idle. The frozen meter was then only 11% out, and was shown as the site's draw for good. Before, it had been refused by luck, because the store's own power carried it over 15%. A meter that repeats one figure while the feed is outside the band is now frozen.
- The open bug of a refused meter seemed mended, since at twice the truth the feed now swings by 18.7 kW under a budget of 20 kW. The store still stops at once, and a meter at half gives 21.9 kW, so the bug stays open with three scales in its test.

## What it cost

Each cell is goodput, the slowest job, the swing and the ballast, on the scenario's own seed. No run broke a promise.

| scenario | 0.6.0 | now |
|---|---|---|
| `dominant-store` | 0.9536, 0.938, 666 kW, 9.34% | 0.9536, 0.938, 666 kW, 9.34% |
| `dominant-store`, at once | 0.9778, 0.964, 859 kW, 0.63% | 0.9778, 0.964, 868 kW, 0.63% |
| `three-giants-store` | 0.9524, 0.936, 686 kW, 9.00% | 0.9524, 0.936, 686 kW, 9.00% |
| `three-giants-store`, at once | 0.9805, 0.966, 876 kW, 0.61% | 0.9805, 0.966, 880 kW, 0.61% |
| `two-giants-rough-store` | 0.9462, 0.918, 36 kW, 4.36% | 0.9462, 0.918, 37 kW, 4.35% |
| `two-giants-rough-store`, at once | 0.9614, 0.942, 139 kW, 1.48% | 0.9614, 0.942, 139 kW, 1.48% |
| `giant-life-store` | 0.7976, 0.927, 658 kW, 19.55% | 0.7976, 0.927, 658 kW, 19.59% |
| `giant-life-store`, at once | 0.8085, 0.953, 875 kW, 0.50% | 0.8085, 0.953, 875 kW, 0.50% |
| `store-fails` | 0.9532, 0.937, 812 kW, 10.11% | 0.9532, 0.937, 810 kW, 10.14% |
| `store-fails`, at once | 0.9730, 0.960, 869 kW, 3.14% | 0.9730, 0.960, 869 kW, 3.21% |
| `store-slow` | 0.9540, 0.938, 847 kW, 13.56% | 0.9540, 0.938, 847 kW, 13.56% |
| `halvard-store` | 0.9857, 0.959, 870 kW, 0.01% | 0.9857, 0.961, 976 kW, 0.01% |
| `rough-store` | 0.9839, 0.906, 476 kW, 0.00% | 0.9842, 0.920, 520 kW, 0.00% |
| `rough-twins-stall-store` | 0.8433, 0.868, 468 kW, 6.94% | 0.8464, 0.876, 505 kW, 6.95% |

"At once" sets `stops_at_once`. The three sites that are not sealed swing by 8 to 12% more, within their budgets. We did not trace that. Their bands are now clipped at the cap, and open in another way.

## What is left

| defect, on a sealed site | the feed's peak, of the cap | the swing, of its limit |
|---|---|---|
| It does nothing. | 1.0 | 3.1 |
| It has a fifth of its power. | 1.0 | 2.3 |
| Its meter is frozen. | 1.0 | 3.1 |
| Its meter reads 0, or a half. | 2.0 | 4.9 |

All of that is over within 12 s, and does not return under the same leader. splay cannot see a defect before it acts, and an order cannot be called back from a plant that steers by a broken meter. The plant's own limit on its charging power is the only bound on that peak.

## Letting a refused store go

| tried | what came of it |
|---|---|
| When a refused store takes the feed over the cap by the nodes' readings, open its band at once, for a term of 1 s. | A meter at 0 is within any band, so the plant kept its power, and the feed was still at twice the cap a second later. The peak swing rose from 4.9 to 7.1 times the limit. Where only splay misread the meter, the nodes lost an allowance that was in use, and two runs that had kept a budget of 20 kW swung by 75 kW. |
| On a site that is not sealed, open the last band as fast as the budget allows. | With a meter at 0.75, the swing fell from 18.2 to 14.0 kW, but that run had kept its budget already. The one that misses it, at a half, stayed at 21.9 kW: the small store ran empty while the band opened. It also has a store steer by a refused meter for minutes. The commit is "corridor: try letting a store's band out slowly when its meter is refused". |

Neither was kept.

## Why the first seconds cannot be kept

No independent checker has tried this proof. Take two runs that are the same until the store fails in one of them. Everything that splay has sent by then is the same in both, and nothing that it sends later acts before a poll and a write have passed.

- If the nodes may leave the corridor by any allowance, a job can do so just as the store stops working. The feed then swings by the corridor's width and that allowance.
- If the store holds any band whose bottom is over 0, and its meter falls to 0, it charges at its full power until it hears otherwise. The nodes may be at the cap just then.

So only a design that gives no allowance and no band keeps the limits, and that is a site with no store. What can change is how long the breach lasts.
