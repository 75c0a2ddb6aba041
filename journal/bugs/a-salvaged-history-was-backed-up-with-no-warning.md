# A salvaged history was backed up with no warning

**How it showed.** An independent tester (a model) damaged one page of the history of a site's only controller. The rebuild saved no record, and the next backup replaced the last good one and said only "saved".

**The cause.** A backup warned only of peers that had yet to be compared, and such a controller has none.

**The fix.** A controller with no peers warns for as long as it keeps the damaged file. That file outlasts a restart, and the warning names it, so the operator deletes it once the earlier backups are safe.

**The cost.** None. A history that the operator has deleted or moved, or left out of a restore, leaves no such file and brings no warning.

**The test.** `TestAStoreWithNoPeersSalvagesItsDamagedFile`.
