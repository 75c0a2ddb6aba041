# A Kueue Job that grew was counted twice, and stopped the queue

Kueue replaces the workload of an elastic Job that grows, and finishes the old one while its pods run on. The check dropped the finished workload and claimed the new one from nothing. The controllers then took the running pods for leftovers of an earlier start, so a growth from 8 to 12 accelerators waited for the watts of 20, and every later workload waited behind it.

**Fix.** `kubernetes/internal/admission/elastic.go` follows the annotation that names the replaced workload, through growths that were themselves replaced before they ran. The old workload counts as admitted until the new one is passed, and the new one claims only what it adds. Going by the gang's reservation in place of the old workload was rejected, since the growth's own claim replaces that reservation.

Reading Kueue 0.17.8's source showed three more faults of the kind:

- A growth that is too large was set aside like any workload, which evicts its whole Job. It now only waits.
- A Job that shrinks keeps its admission and changes only its spec, so it kept the watts of its old size.
- The added pods exist before the growth is admitted. They were taken for pods to place, and a gang places its pods before it grows, so each waited for the other. Passing over the pods that have Kueue's own gate for this was not enough: on a real cluster the added pod had only splay's. Now a gang that waits to grow places only what fits its old size.

An independent tester (a model) found one more by reading. A grown Job that was evicted and got its quota again was taken for a growth once more, since its workload keeps the annotation and the old one still reads as admitted. It held the old size's watts with no pod running, and could not be set aside. A workload that has ever been evicted now asks for its whole size. That was tested against the mock only.

If the site deletes finished workloads at once, the old one cannot be found. [That was mended later](a-growth-lost-track-of-its-running-pods.md).
