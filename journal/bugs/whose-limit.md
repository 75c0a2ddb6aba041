# splay lost track of whose limit a card had

Independent testers (models) found three forms of this. A node with `floor_w: 300` whose `node.json` was deleted took its own floor for the site's limit, and never rose again. A node in the shadow whose change of mode was refused stayed at its lowest limits. And beside a lost card, `unlimit --undo` recorded none of the site's limits, so splay raised the cards over them.

**Cause.** Whether the limits were splay's was worked out from the node's enrolment, for all cards at once.

**Fix.** `limits-taken.json` exists from just before splay sets a limit until every card has its own back, and lists those that have. An agent in the shadow that finds it gives the limits back, once the controllers have reserved its peak, and so does one whose change of mode is refused. If the whole data directory is lost with no reboot, a `floor_w` that is not the default is still taken for the site's limit.

**Tests.** `TestSplaysLimitsOnStandInCardsAreNeverTakenForTheSites` and `TestStandInCardsThatNeverLeftTheShadowGetTheirLimitsBack`.
