# A small disk refused a restore

**Symptom.** A restore to a disk of 8 MiB worked only while the backup had no history. Once a backup had some from its first second, it always failed.

**Cause.** The restore wrote the history under the running controller's rule, which leaves 512 MiB free for the log. A controller runs well on a disk with less, and only stops adding to its history.

**Mend.** A restore leaves as much free as it has written, up to those 512 MiB. To leave nothing would let a large history crowd out the log, and to leave half of what was free would let each attempt take more.

The first test of that failed: the part of the history that each refused attempt left behind filled the disk by the third. So a restore that fails now removes the file that it made. `TestASmallHistoryIsRestoredToASmallDisk` and `TestARestoredHistoryNeverCrowdsOutTheLog` cover both.
