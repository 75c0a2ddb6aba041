# The servers kept a second set of rules for 064e19d

**Found by** an independent reviewer (a model), by reading. Allocators had their own formula for a node's weight, and their own rules for the ceiling, pledge and cover of an agent that knew none of those. Every mend of a limit's sum had to be made there too.

**Fix.** A server now refuses such an agent's requests as it opens them, and its log says why. The node stays at its floor. All the rules behind that door are gone, and servers write only the numbered encoding.

**What stays, and why.** Servers still read the older encoding, since every agent of 18f9e967 opens with it, and so does a server of that release until it knows the format. They still set three flags that 18f9e967 asks for. An agent still falls back on that encoding too, so that a site which upgrades its agents before it stops its old controllers keeps its leases meanwhile. None of that decides any watts.

**Cost.** An agent of 064e19d that is left behind gets no lease.

**Test.** `TestAnAgentOf064e19dGetsNoLease`.
