# A Kueue Job's growth started without its watts

**Found by** an independent tester (a model), beneath Kueue 0.17.8 with mock accelerators and a cap that powers 17.

A growth from 8 to 12 waited, and its added pod started when the agent of the Job's node was stopped for 10 s. A Job that had been admitted in the shadow, or before its queue had the check, grew to 24 with no fault. Both times the check still said that the growth waited.

**Cause.** Kueue takes its own gate off the added pods as soon as the growth has quota, so only splay's gate holds them. The check let through as many pods as the old size had room for, and left pods on silent nodes out of that count, though they ran. And the gate came only with a label, which a pass on a governed site puts in the Job's template. A running Job's template cannot be changed.

**Fix.** A pod counts until it is deleted. The webhook also gates any pod that is made with Kueue's elastic gate. That alone would have been no use: the Job's earlier pods had no label either, so the check did not see them and took the added ones for the first. It now watches Kueue's other pods too. The limit on a growing gang's pods also comes before the two ways past the gate that skipped it, for a gang's first pods and for topology-aware scheduling.

A Job that was never passed has no annotation that names its gang, and its nodes name it after the Job. So its growth reserves under that name.

**What it costs.** While the check is down, a governed site refuses new pods of elastic Jobs. The check caches the name of each of Kueue's unlabelled pods. Pods are not gated in the shadow, since a pilot must not depend on the check.

**Tests.** `TestAGrowthWaitsForItsWattsWhateverBecameOfItsJob`, `TestThePodsOfAnElasticJobGetTheGateWithoutTheLabel`, and beneath a real Kueue `TestKubernetesGrowthWaitsForItsWattsAndCanBePreempted`.
