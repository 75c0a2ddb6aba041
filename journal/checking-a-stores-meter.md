# A store's meter is checked against the nodes

All figures are simulated, each from one run, on a site with a cap of 120 kW, a budget of 20 kW and a giant that is cancelled at 80 s.

## The problem

The site's draw is shown by the store's meter, and the band follows that meter. One that froze, or was out by under 50 times, [was believed](bugs/a-stores-last-order-and-its-meter.md). A store holds the feed steady, so a reading that stays the same proves nothing by itself.

## What was built

The load by the meter is its reading and what the store gives. The nodes' readings give a range for the same load: a silent node or sensor counts from nothing to its peak, and a base from nothing to what is stated. A refused meter counts as no store, and the nodes' sum is shown.

| rule | what it catches | what it cannot |
|---|---|---|
| The two loads, smoothed alike, are over 15% apart, and the extremes of the last 15 s are out on that side too. | A wrong scale, from the quarter that is tested upward. | A frozen meter that is still within 15%. |
| One figure repeats for 21 s, is at neither edge of a band that the store holds, and the nodes' draw moves by 3%. | A frozen meter, whatever the bases. | One at the band's edge, where the store does hold the feed. |
| An unsealed band follows no reading that is under half or over twice of the band which the store holds with power to spare. | The drag of the band in the seconds before a refusal. At a tenth, the swing was 50.5 kW, and is now 19.4 kW. | It refuses nothing, since a late store gives such a reading honestly. |
| A meter that has never matched the nodes is not used. | A new leader that would believe what the last had refused. | A meter that matched once by chance, for 15 s. |

## What failed

- **Refusing for 12 s at a time.** A meter at 0.9 was refused and believed by turns, and the store's comings and goings made a swing of 26.6 kW. Each refusal is now eight times as long as the last, up to ten minutes, which gives 15.7 kW.
- **The smoothed loads alone.** Of 400 random sites with honest meters, 5 were refused. All had a giant with a cycle of 0.15 to 0.203 s, which beats with the polls. We took all five for that. Two were the old test of 50 times, since a store that stops late can carry the whole load for an instant. That test now counts what the store gives.
- **Showing the nodes' sum only while the store rests.** A new leader of a sealed site ordered the store at once, and so showed 12 kW of 120 for over three seconds.

## The cost

A band on a site that is not sealed first begins 8 s later, and the honest meter's swing there was 10.8 kW where it had been 9.6. A store that is refused at work stops as a silent one does. Such a site then has only feedback, which can miss the step. A silent store gave 20.6 kW.

| unsealed, and the meter reads | swing while it was believed | now | refused at |
|---|---|---|---|
| a tenth, from 65 s | 50.5 kW | 19.4 kW | 81 s |
| a half, from 65 s | 20.6 kW | 21.5 kW | 81 s |
| twice, from 65 s | 12.3 kW | 23.6 kW | 80 s |
| three quarters, from the start | 11.0 kW | 27.3 kW | 28 s |

So two of these now pass the budget once, where they had kept it and shown a wrong draw for good. Letting the band out slowly before the store is dropped was not tried.

## What is left

- A wrong figure is shown until the proof is in, which took 7 to 28 s for a scale, and at least 21 s for a frozen meter.
- A meter within 15% of what the nodes allow is believed. One at 0.9 from 65 s on made a sealed site swing by 25.5 kW, before this change and after it. Sensors err by 5% and bases are stated at their highest, so a narrower margin needs the nodes' own meters. That was not tried.
- A giant whose cycle is exactly the polls' 0.2 s can keep an instant meter at its peak or its trough for over 15 s. The leader decides only every 0.1 s, so it cannot spread its polls over that cycle.
