# Driving a real store

The corridor counts on a store for as long as an order holds. A real plant speaks Modbus, which has no identities, no fencing and no notion of a fresh answer. This entry is about making that safe, and about showing it. No real battery was used. The plants are simulated, behind real sockets.

**The invariant.** The leader is given a reading only if the plant was seen alive within 2 s, and an order reaches the plant within half a second of being decided, or never.

## The protocol

A study of release 0.5.0 compared five.

| protocol | what it gives | verdict |
|---|---|---|
| Modbus, with SunSpec's models | Charge, power, a heartbeat, and a setpoint that reverts on a timer. Debian's pymodbus can be the other side. | **Kept.** |
| Redfish `Battery` | Charge and rates, and no action to discharge. The study found no server to test against. | Not built. |
| SNMP's UPS-MIB, or NUT | Charge, load and alarms, and no dispatch. | Not built. |
| DNP3 | A utility's commands. The Go library that the study found is GPL 3, with an unstable API. | Left to a gateway. |

Of two Go libraries, `grid-x/modbus` is the client, because it takes a dialer, and the socket's options turned out to matter. It has no server, so the simulated plant uses that of `simonvetter/modbus`. Neither shares code with pymodbus, which the driver's tests use.

## A wrong guess: SunSpec cannot carry the order

The plan was to order a plant through SunSpec's model 704, whose setpoint reverts like a lease. I read the offsets of models 701, 702, 704, 713, 715 and 802 from SunSpec's own definitions, at commit 90b4a331 of `sunspec/models`. Model 704 sets the store's own watts. None of them has a band for a meter elsewhere.

| option | why not, or why |
|---|---|
| Close the loop in splay, by writing the setpoint | The lag would be 100 ms or more. The study's store swung by 0.89, 1.9 and 5.2 times the budget at lags of 5, 20 and 100 ms. Not built. |
| Define a SunSpec model of our own | No plant would have it. Not built. |
| Read by SunSpec, and order through a map of the plant's own controller | Some site controllers have such a band. Tesla's gateways, for one, report a least and a most power at the site's meter. **Kept.** |

So SunSpec's registers are the default for charge, power, heartbeat, health and faults, and they are enough for a store that is only read. A store that takes orders always needs a map. Whether a given maker's controller can take a new band five times a second is not known.

## An old leader's order

The term bounds an order that has arrived. It does nothing for one that is still on its way. I cut the loopback for 3.5 s just before a write, and then healed it. Each row is one run.

| the socket | the writer closes it after 0.5 s | the writer is frozen |
|---|---|---|
| as Go opens it | the order arrives 6.9 s late | it arrives 6.7 s late |
| with no linger, and `TCP_USER_TIMEOUT` set to the deadline | it never arrives | it never arrives |

The plant would have held such a late order for a whole term, over its successor's. The deadline also counts from the leader's tick, and not from the write, so a process that is paused in between sends nothing.

Two holes remain. A process may be paused between the check of its deadline and the system call, and a gateway may queue a write. So every exchange reads the order back, and a band that is not the leader's own is not counted on, and is replaced within two exchanges. For that long the feed may follow the old band. A fencing token would close both, but only in a plant programmed to check it.

An order is one write of adjoining registers, or the plant could hold a new `low` with an old `high`. A map that needs two writes is refused.

## What is believed

| what goes wrong | how it shows |
|---|---|
| A gateway serves its last figures. | The heartbeat stops. A reading is as old as the exchange before the one that last saw it change, which is up to 1.4 s for a counter of seconds. |
| The heartbeat is the gateway's own. | The charge stays put while the power says that it has moved by twice its stated error. |
| A scale or an address is wrong. | A figure is impossible, and the status names the register. No order goes to a plant that is not believed. |
| A write does not restart the plant's timer. | The time left falls, and the order counts only for that. |
| The cells have worn. | The energy is scaled by the health that the plant reports. |

A new leader needs up to 1.2 s to see its first heartbeat. I expected that to cost ballast at each election. It does not, because the old order lasts 3 s: in the run below, each 20 s with a fault of the leader burnt 34 to 39 kW, and the others 33 to 38 kW.

Five planted bugs in `internal/daemon/modbus/testdata/planted` are each caught.

## The draw is no longer the nodes' sum

With a store at work, the nodes swing by megawatts and the feed does not. The status, the alerts and the grid's report would all have called that a breach. Taking the store's power off the nodes' sum does not work, since the two are sampled up to 200 ms apart, and a giant's edge takes less. So a plant that takes orders must give its own meter's reading, and that is the site's draw while it is heard. For 3.5 s after the store falls silent, its order may still hold, and the history has a gap. After that the nodes' sum is true again. The spectrum that finds jobs in step keeps the nodes' own draw.

The meter is read five times a second, so the report cannot show what the store's lag lets through for 2 ms. The simulator's records do.

## On real processes

The site has 200 nodes under 6 MW, five controllers, a swing budget of 1 MW and a giant on 80% of its accelerators. Its store has 4 MW and 22 kWh, and is 2 ms late. Each run is 300 s of one seed, at commit 1df5364e, and an independent referee found no promise broken. The live store's physics is the simulator's, behind a Modbus server.

| the store, and the faults | | goodput | slowest job | swing | ballast | store's loss |
|---|---|---|---|---|---|---|
| There is none. The leader is killed, paused and cut off. | simulated | 0.947 | 0.932 | 831 kW | 12.7% | |
| It stops late. The leader is killed twice. | live | 0.9469 | 0.931 | 821 kW | 7.65% | 0.48% |
| | simulated | 0.9469 | 0.932 | 821 kW | 7.68% | 0.48% |
| It stops at once. The leader is killed, paused and cut off; a unit is lost for 20 s; the store is mute for 10 s. | live | 0.9468 | 0.933 | 877 kW | 1.73% | 1.01% |
| | simulated | 0.9471 | 0.932 | 884 kW | 1.72% | 1.01% |

The driver costs nothing that these figures show. The store saved energy there, and gained no speed.

## Sizing

`splay plan store` runs the scenario as it is, with twelve sizes. A plan of accelerators uses a small and steady sample, but starts, ends and stalls are what a store's energy is for. On the site above, with a store that stops at once, it took 7 core-minutes.

| power | ballast | store's loss | cycles a day at 20 s of energy, and at 300 s |
|---|---|---|---|
| none | 12.7% | | |
| 0.4 MW | 11.7% | 0.0% | 251, 17 |
| 2 MW | 7.1% | 0.5% | 508, 34 |
| 4 MW | 0.7% | 1.1% | 526, 35 |
| 6 MW | 0.0% | 1.2% | 313, 21 |

Power decides the saving, and energy only the wear. My first rule chose 6 MW, which is half as much again for 0.6 points. It now takes the smallest store within one point of the best. I also wrote an alert for over ten cycles a day, which every row here would raise for ever. The alert is now on the health that the plant reports.
