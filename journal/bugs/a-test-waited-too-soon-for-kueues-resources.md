# A test waited too soon for Kueue's resources

**Found by** a developer (a model), on a crowded machine. Two tests beneath Kubernetes failed in their set-up, before Kueue had started.

**Cause.** `kubectl wait` fails at once for a resource definition that the API server has yet to give any conditions.

**Fix.** `startKueue` repeats that command until it succeeds. The product is unchanged, and every test beneath Kubernetes uses this set-up.
