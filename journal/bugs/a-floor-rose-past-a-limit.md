# A floor rose past a limit

An independent tester (a model) took a rack of 13 kW to 14.4 kW by putting a node in the shadow, a lowered rack and a curtailed site from 10 to 12.4 kW, and an outage cap of 10 kW to 13 kW with one new node. An unlock overfilled a rack. The cards were mocks.

**Cause.** A higher floor was checked against the standing caps, and on most paths against the wiring's hard figures. It waited only for the caps. The function that would have made it wait for its neighbours' ceilings was called by nothing but its test.

**Fix.** Every rise that a node asks for passes through `rise.go`. It is refused unless each kind of bound has room, and is not covered until the allocations and the neighbours' ceilings have come down.

**A wrong first thought** was to refuse every rise. `splay unlimit` raises the limits whatever it is told, so a refusal would have hidden those watts, and a curtailment would have been called met. That rise is counted instead, and so are those that a node reports after a restore or while it is locked out.

**Cost.** A node cannot enrol or be calibrated while a curtailment that has been ordered has no room for it, even one that is days away. A floor that is over its slice waits about two seconds.

**Tests.** Those of `rise_test.go`.
