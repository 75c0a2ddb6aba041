# A job that only used a pipe was killed when another filled their home

An independent tester (a model) found it in [the fix that blames a task for what it wrote](sound-jobs-killed-by-the-police.md).

**Cause.** The count was the greater of `wchar` and `write_bytes`, and `wchar` has the writes to pipes and sockets too.

**Fix.** The count is `write_bytes`, except on a tmpfs, which has only `wchar`. That alone would still kill a job for a pipe on a tmpfs, or for a checkpoint on another disk. So a task is now killed only when it is also seen with a file of the home open for writing, and that file has just changed. A loop of short writers has no file open at most looks, so a suspect is looked at every millisecond for a quarter of a second.

**Cost.** Those looks take processor time, but only while a large home grows on a nearly full disk. A task whose writes are brief and rare is caught later, and one that writes only through mappings of closed files is not caught. A task that does write a little to the home, and much elsewhere, can still be killed with the one that fills it.

**Test.** `TestOnlyATaskThatWritesInItsHomeIsKilledForItsGrowth`.
