# A curtailment was met beside a node that had just died

**Found by** an independent tester (a model), on real processes with mock accelerators.

**How it showed.** A node hung with its accelerators at their peak, and a curtailment to 23 kW followed at once. It was "met" while the site drew 23.9 kW, for about 1.5 s.

**Cause.** There were three.

1. The lease table's note of room beside dead nodes was a term of a cap's proof, and not of a curtailment's.
2. A node counts as dead only after 3 s, and there was no note before that. Adding the term alone therefore changed nothing: the draw was still 23.9 kW for 1.9 s.
3. In the round in which giving way fell due, no node had yet been told to give anything up, so the note was lowered. A cut in that second had the same fault.

**Fix.** Both proofs count the note. Under a curtailment it is made for a few silent nodes too, and stays until they have returned or count as dead. It is lowered only once the servers have had time to judge.

**Cost.** A curtailment with no notice is called met up to about 5 s after a node fell silent. The draw falls as soon as before. An operator's cut does not wait for a node that is not yet dead, since it must be answered in 2 s, and its answer names the silent node. A named limit has no such note.

**Test.** `TestACurtailmentIsMetOnlyWithRoomForADeadNodesPeak`.
