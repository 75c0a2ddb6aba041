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
