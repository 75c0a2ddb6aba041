# Using a redundant supply's reserve

On four sources of which any three must carry the site, a fixed limit leaves a quarter of the capacity unused. A UPS carries an overload for some seconds, and a lease ends in half of one. So each limit has two Parts: a firm one that fits after any stated loss, for ceilings and allocations, and a sound one that is only ever a loan.

| the word that all is sound | why not, or why |
|---|---|
| An entry in the log for each report | Two entries a second for ever, and its end would rest on the site clock, which no lease does. |
| A loss in the log, and the reserve used until then | A dead building system, or a stalled disk, would leave the reserve in use for ever. |
| In the Hosts' memory, passed on with the answers to pings | It ends by itself, and outlasts an election. What is down still goes in the log, so that ceilings can fit a loss that nobody stated. **Kept.** |

A report that has lain in a paused controller's socket looks fresh on arrival. So the building dates it by a stamp that the same controller gave it. A report is good for half of the shortest overload, which leaves the other half for the building to notice.

These are of `scenarios/four-makes-three.json`, from 60 to 150 s, when all is sound. With no sources the site scores 0.9780.

| design | goodput, simulated |
|---|---|
| A ceiling on each node, with the reserve | 0.9580 |
| Pooling, with 70% of each slice kept | 0.9652 |
| Pooling as in [named limits](named-limits.md). **Kept.** | 0.9771 |

Live it scored 0.9767, and a source reached 1.24 times its limit at the loss. Over the whole run, with its outage and both losses, goodput is 0.947, the slowest job 0.91 to 0.92, and ballast 0.25%. The swing is then the reserve itself, about 4 MW: a source's limit comes before the swing budget.

The reserve is off until the operator states an overload, because only the equipment's maker knows that figure. One source that is down ends the reserve on the whole site, even in another hall. That is simple to state and to check, and costs a large site some of the gain during maintenance.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- Report it down before you switch it off, and wait until `splay wiring` shows every cap in force. Any limit can be reported down, and the nodes' ceilings then fit what is left, even if the wiring does not state that loss. It stays down until a report has it sound from a reading that was taken after the last report which had it down.
- A source that is down keeps its cap and its curtailments while any node counts on it. They then also slow the nodes that have moved to another source, but stop no job there. Once no node counts on it they do not bind, so report it sound before it carries load again. Its hard figure still has room for its usual part of the load, since it is live until you switch it off. When it is sound again, the site survives another loss once `splay wiring` shows every cap in force.
