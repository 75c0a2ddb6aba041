# A job with an empty `after:` ran at once

**How it showed.** An independent tester (a model) found this on real processes. A script had left the value out.

**The cause.** The YAML library takes a null for a field that is absent.

**The fix.** Every such field is refused by name.

**The tests.** `TestAJobFileWithAnEmptyFieldIsRefused`.
