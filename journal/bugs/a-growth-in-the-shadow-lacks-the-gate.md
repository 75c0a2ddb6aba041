# A pod that a Job added in the shadow lacks the gate

This bug is open.

**Found by** a developer (a model), while [mending growths](a-growth-started-without-its-watts.md). It has not been shown on a real cluster.

An elastic Job grows during a pilot, and its new pods wait at Kueue's gate for quota. The site is then governed. Kueue lets the pods go as soon as the growth has quota, and they have no gate of splay's to wait at. Their nodes keep the caps, as for any work that did not ask.

**Why it is open.** Kubernetes adds no gate to a pod that exists. These ways were weighed, and none was built.

| way | why not |
|---|---|
| Gate such pods in the shadow too. | They would wait whenever the check is down, and a pilot must not depend on it. |
| Delete them once the site is governed, so that their Job makes others. | A deleted pod counts against the Job's `backoffLimit`, and the check would need the right to delete any pod. |
| Keep the growth out of Kueue's queue until it has watts. | It would hold watts with no quota, ahead of workloads that have both. |

**Test.** `TestAPodThatWasAddedInTheShadowWaitsForItsWattsOnceTheSiteIsGoverned` is expected to fail.
