# A cut was passed when a silent node with failed cards was heard for an instant

**Found by** an independent tester (a model), on real processes with stand-in cards.

**How it showed.** A stopped agent with five lost cards ran for a few milliseconds, and a cut followed at once. After `splay cap set` had exited with 0, the limits passed the cap by up to 2 kW for up to 0.9 s, in 20 cuts of 30.

**Cause.** Being heard was taken for being charged. The node's watts left the Book's note at once, no lease had them yet, and the cut came into force without them.

**Fix.** The noted watts of silent nodes fall only after 1.3 s, by when the leader knows whether the node has stayed. Meanwhile no share rises into them, except as far as the node reports them as stuck. Watts that were unheard only because a roll was lost are not kept.

**Tried first.** [Counting only a node that gets answers](failed-cards-on-a-node-with-no-answers.md) mended a blink of one or two requests in the simulated world, but not a longer one. Keeping the note alone still let a share rise just after the cut, in one seed of 24.

**Cost.** A cut that comes just after such a node has returned can take 1.3 s longer. A share can rise that much later if the node returns mended, or is removed.

**Test.** `TestACutWaitsForTheWattsOfASilentNodeThatIsHeardForAnInstant`.
