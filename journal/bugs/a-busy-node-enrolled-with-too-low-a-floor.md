# A busy node enrolled with too low a floor

**Found by** a reviewer (a model), as what [the measuring of idle cards](../idle-cards.md) had left. With no card idle at its first start, a node got a floor of 229 W for cards that never draw under 405 W.

**Fix.** If nothing has been measured and no `floor_w` is stated, an agent that is to govern the node holds two cards at their lowest limit. If both stay over a fifth above that limit, the lower draw sets the floor. They then get their limits back. The first fix held one card, and its tester showed that one which ignores its limit then gave the whole node a floor of 400 W a card. It has been tried only on stand-in cards.

**Rejected on paper.** Waiting for an idle card would keep splay off a busy Slurm site. The highest floor that any card could need would be reserved for as long as the node is enrolled.

**Cost.** One card of a running job is slowed for 0.1 to 1.5 s, even if the node is then refused. A card whose work passes its lowest limit by more than a fifth gets a floor for that draw.

**Test.** `TestANodeThatIsBusyAtItsFirstStartHasAFloorOverItsIdleDraw`.
