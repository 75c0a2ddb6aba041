# The hook for DDP averaged over the wrong ranks

**Found by** an independent tester (a model). With the manual's line and a `process_group` of its own, rank 0's gradient was 277.75 where DDP gives 5.5.

**Cause.** PyTorch's `allreduce_hook` takes a state of `None` for all ranks, and the manual passed `None`.

**Fix.** The manual passes `model.process_group`. For programs that pass `None`, the hook finds the model that owns the bucket, at the cost of one walk over Python's objects in the first step. Refusing `None` would have broken programs that were right. A model that `gc.freeze()` has hidden by then is not found, and needs the manual's line.

**Test.** `test_gradients_are_averaged_over_the_models_own_group`, which runs where PyTorch is installed.
