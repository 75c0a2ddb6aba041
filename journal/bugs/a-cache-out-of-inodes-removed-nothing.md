# A cache that was out of inodes removed nothing

**How it showed.** An independent tester (a model) pulled images of many small files. Once the disk had no inodes left, every new one "did not fit", though none was in use.

**The cause.** Only bytes were counted, and a full disk was taken as final.

**The fix.** Files are counted too, and a twentieth of the inodes stays free for the tasks' records. If the disk or a quota still refuses a write, the pull removes one layer, then two, then four, and fetches its layer again each time.

**The cost.** An image that can never fit empties the cache before it fails, as one with too many bytes does.

**The test.** `TestOldImagesMakeWayWhenTheDiskIsFullBeforeTheCache`.
