# The check passed everything when Kueue counted accelerators under another name

An independent tester (a model) set Kueue to replace `nvidia.com/gpu` with credits. A Job of 24 accelerators was then admitted on a site that powered 8.

**Cause.** The check read only the admission's `resourceUsage`. Kueue's `totalRequestsFromPodSets` works that out after it has dropped the excluded resources and applied the transformations, so the check found no accelerators.

**Fix.** A set of pods needs the larger of Kueue's count and what its template asks for. The template is counted as Kubernetes does, with sidecars and init containers, which were left out before. The template alone would not do, since it lacks the defaults of a LimitRange. The fix costs nothing. Accelerators that come only from a LimitRange and are also hidden by Kueue show in neither place, and are counted once they run.

**Test.** `TestAcceleratorsThatKueueCountsUnderAnotherNameAreHeld`.

**Later.** The check now reads the LimitRanges too, and gives each container that names no accelerators its namespace's largest default. `TestDefaultAcceleratorsThatKueueCountsUnderAnotherNameAreHeld` shows it. With a real Kueue that excluded the resource, a Job of 24 default accelerators waited under a cap that powered 17, and started once that was raised. The cost is a new right in `admit.yaml`, without which the check does not start. A default that was added later also counted against the workloads that ran already, which was [mended in turn](kueue-later-default.md).
