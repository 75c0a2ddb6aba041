# A pod could move its bill to root

An independent tester (a model) found that a long `splay/gang` cost a pod its namespace and its low priority.

**Cause.** The annotation went into the note unchecked, and the agent refused the note.

**Fix.** An id that is long or not plain is replaced by its hash, and a name is cut.

**Tests.** `TestNoAnnotationTakesAPodsUserOrPriority`.
