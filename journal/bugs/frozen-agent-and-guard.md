# What can still keep a card above its floor

A model that read the source listed the faults under which a node passes its grant. Two could be mended.

**An agent and its guard, both frozen.** The backstop woke only when the guard died. The guard now keeps it told of a deadline, 25 ms after the guard itself is to begin flooring, and the backstop floors the node if that passes. It costs the backstop a wake-up at each renewal. `TestStandInCardsAreFlooredWhenAgentAndGuardFreezeTogether` shows it.

**Work that starts at boot.** `splay-floor.service` came before logins only, so Slurm or the kubelet could start work on cards at their full limits. It now comes before those too. We have not run this under systemd.

The others have no fix in software on the node, since a limit stays in the card until a running process changes it, and a card has no limit that expires.

| fault | why nothing can be done | what narrows it |
|---|---|---|
| A card or the kernel hangs, or all three processes die or freeze at once, as when a whole container is killed. | Nothing can write the floor. Reserving a silent node's last grant would let one dead node hold up every cut. | A hung card stays charged while its agent runs, and `splay status` says when the cap rests on silent nodes. |
| The machine is suspended by a hypervisor whose clock stops with it. | On waking, no clock on the node shows that time has passed, and the cards draw before any reply can come. | The lease has at most 500 ms left. |
| All sensors read low, or the overshoot is worse than stated and the sensors hide it. | The sensors are the node's only measure of its draw. | Without a surge rating the cap does not rest on the sensors, and a card that is seen to overdraw is charged its draw. |

`TestStandInCardsAreFlooredWhenAllOfANodesProcessesDieTogether` shows the death of all three, and is expected to fail.

**An attempt at that.** Where systemd runs the agent, the packaged unit floors the node. Anywhere else, the only design that is known has the node borrow nothing, so that the limits which it dies with are within its allocation. We built that by treating every lease as uncovered, and simulated it on rough 700 W cards under a cap of 1.29 MW.

| site | | goodput | slowest job | swing | ballast |
|---|---|---|---|---|---|
| every card trains, 195 nodes | borrowing | 0.935 | 0.81 | 1.1 U | 0 |
| | not borrowing | 0.906 | 0.77 | 1.3 U | 0.01% |
| mixed work, 225 nodes, rated 1.25 for 10 s | borrowing | 0.813 | 0.86 | 1.5 U | 0 |
| | not borrowing | 0.716 | 0.62 | 0.6 U | 0.13% |

So every site that runs its agents in containers would lose 3 to 12% of its work all the time. The fault costs the cap nothing until so many nodes die in this way at once that the loans cannot cover their peaks. The design was dropped, and the row stays. The commit "Try a transient unit that floors a node whose processes all die" has the agent arm one itself. With a script in place of `systemd-run`, eight stand-in cards were at their floors 21 to 31 ms after the kill, in three runs. It was taken out, since it needs systemd, where the packaged unit already does the same. It does nothing for an agent in a container. We did not run it under systemd.

**A lead that is not built.** A task's supervisor outlives those three processes, and could run `splay floor` when they have all gone. If it died too, its job would end and draw nothing. That would mend the test, which kills just the three. But the faults that really kill all three, such as the end of a container, take the supervisors as well. The jobs that then go on drawing are another scheduler's, which have no supervisor.
