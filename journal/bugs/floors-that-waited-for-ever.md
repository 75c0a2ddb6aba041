# Floors that waited for ever

**Found by** an independent tester (a model), who was trying to break the fixes for [a failed card's watts](failed-card-watts.md) and [a newcomer's floor](newcomer-floor.md).

| how it showed | the cause | the fix | the test |
|---|---|---|---|
| Beside one dead card, a node that fitted could not enrol, and the busy nodes stayed at their floors meanwhile. | Room for further newcomers took the share under what the dead card held, so the recount could not end. | That room never comes out of those watts. | `TestANodeThatFitsBesideFailedAcceleratorsIsCovered` |
| While one feeder's cut was pending, no node could leave the shadow. | A lower floor was released and reserved anew, and so waited for every feeder. | A lower floor only releases the difference. | `TestALowerFloorWaitsForNoRecount` |
| `splay unlimit` raised the limits with nothing reserved, after a change out of the shadow that had been taken but not answered. | The node's own record still said shadow. | A node counts as governed from the moment that it takes the limits. | `TestANodeThatHasBegunToLeaveTheShadowCountsAsGoverned` |
| A retired node that was enrolled again in the shadow had the site's 500 W raised to 700 W. | A stale `limits-taken.json` said that any limit was splay's. | The file names splay's floor, and a higher limit on a node that is not governed is the site's. | `TestALimitOverSplaysFloorIsTheSitesOnceSplayNoLongerGoverns` |

None of these costs anything. A newcomer whose floor fits the cap, but not beside what failed cards hold, still waits as a pending cut does, and keeps the other nodes low until it is removed.
