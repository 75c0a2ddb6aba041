# A node with a full disk lost what it had to remember

**Found by** an independent tester (a model), on real processes, in three forms.

- A fatal Xid was forgotten at the next restart, though room had been made long before, and a job ran on the card.
- `splay floor` lowered cards whose own limit of 400 W it could not record. The agent later raised them to 700 W.
- `splay unlimit` gave no card back.

**Cause.** Each needed a new file with contents. The first never tried again, the second went on regardless, and the third gave up.

**Fix.** A disk with no room for contents usually has room for a name. `durable.WriteObject` keeps each changed member of a record in the name of an empty file if it cannot write the record itself. The Xids, the site's limits, its presets and the mark that splay has taken the limits all use it. The marks of `splay unlimit` are now empty files.

If even a name is refused, the record of Xids is tried again every 2 s, and `splay floor` leaves the site's limit on a card that splay has never taken, and says so. On any other node the cap comes first.

A spare file to delete in need was the other option. A job that fills the disk would take that room at once, and the first `splay floor` comes before any such file.

**Elsewhere.** The list of adopted processes was already written again after a failure. An allocation that cannot be stored leaves the next agent at its floor, and a last word or a new key that cannot be stored is not used. A task that cannot be recorded does not start.

**Cost.** An earlier release does not read the names. It takes a record that was first made on a full disk for damaged.

**Tests.** Those of `fulldisk_test.go` in `internal/daemon/nvml` and `internal/daemon/guardd`, and `TestAnObjectIsReadAsItWasWrittenWhetherTheDiskIsFullOrNot`.
