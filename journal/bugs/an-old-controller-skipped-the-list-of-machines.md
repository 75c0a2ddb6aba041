# An old controller skipped a confirmation's list of machines

**Found by** a developer (a model), who was deleting the code that let 064e19d run beside a newer release. It was read from the code, and shown with a stand-in for the old controller.

**Cause.** A controller passes over an unknown field of a binary request. The client sends a request as JSON if that would change its meaning, but its list was of the fields that 064e19d lacks. So a controller of 18f9e967 would take `splay cap confirm --nodes` and check no machine.

**Fix.** The list now has that field alone. It costs nothing, unless a controller of 064e19d still runs, which would pass over a job's newer options.

**Test.** `TestAControllerThatIsNotUpgradedTakesNoRequestThatItWouldMisread`.

**What stays of 064e19d.** Attempts that were placed under format 2 outlive an upgrade with a stop, so the API still serves them. Agents still open in the frozen encoding, so that they can be upgraded before the controllers stop. The servers' writing of that encoding was deleted and put back. The live upgrade then lost leases on a crowded machine, and there was no time to tell whether the deletion or the load had done that.
