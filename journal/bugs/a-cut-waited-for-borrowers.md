# A cut waited for borrowers to hand their loans back

**Found by** a developer (a model), when a change shifted a test's random numbers. Beside four silent nodes, a cut took 5.4 to 6.9 s on 12 seeds of 200.

**Cause.** Nothing took a loan back. A recount waited until the leveller's offers had brought the nodes down, or until it was opened again after 4 s. The rig's nodes ignore the offers and change their wants at random, so its times were luck. Real nodes follow the offers, but a cut's time still rested on code that may only propose.

**Fix.** Once a cut has waited a whole lease after its recount's seal, the primary extends no loan. The slowest of 100 seeds took 2.3 s.

**Wrong guess.** We first had the primary propose fewer watts than the node held. The protocol ignores that, since a node alone hands watts back.

**Cost.** A borrower that is so slow goes onto its allocation until the recount ends.

**Test.** `TestACutBesideSilentNodesIsPromptOnEverySeed`.
