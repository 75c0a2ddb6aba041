# A sealed site returned from its outage cap at once

**Found by** a developer (a model), in simulation. As an outage ended, the draw rose by 24 to 32 kW under a budget of 8.

**Cause.** A node kept the corridor's settings through the outage, and had only lacked the watts for them.

**Fix.** A node that an outage cap has held down for over a second gives those settings up, and the corridor raises it like any other. The same runs now swing by at most 7.5 kW.

**Cost.** The site takes some minutes to get its speed back.

**Test.** `TestASealedSiteReturnsFromItsOutageCapWithinItsBudget`, which was seen to fail without the fix.
