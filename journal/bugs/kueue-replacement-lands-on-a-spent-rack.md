# A pod that replaced another landed on a spent rack

**Found by** a developer (a model), while designing [the check's selectors](../every-placement-has-watts.md#what-is-left).

**How it showed.** A workload was passed with no selector, and a later one spent a rack. A pod of the first failed, and Kubernetes put its replacement in that rack.

**Cause.** Placement was judged once, as the workload was passed.

**Fix.** [Each later pod waits at a gate](../pods-are-placed-at-a-gate.md) until the leader has found watts for it. That entry has the cost.

**Tests.** `TestAPodThatReplacesAnotherIsKeptOffASpentRack`, and `TestKubernetesPodThatReplacesAnotherIsKeptOffASpentRack` on a real Kubernetes, which was seen to fail with the gate out of use.
