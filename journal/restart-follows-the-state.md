# A restart follows the state

An independent tester (a model) found that a controller with an empty queue was ready after 6.3, 11.6 and 17.2 s, once 0.5, 1 and 1.5 million jobs of arrays had been submitted and cancelled. When all three controllers restarted after a million, the site was at its floors for 28 s.

**Cause.** A snapshot was due when the log had grown by 16 MiB, and by the size of the last snapshot. That bounds a replay only if an entry's cost follows its size. A job of an array takes 15 bytes of the log, and 11 µs to submit and cancel. Loading a snapshot takes about 0.1 µs a byte.

| option | verdict |
|---|---|
| A snapshot after so many seconds of applying | The state machines have no clock, and a seed would no longer replay. |
| A lower threshold in bytes | It makes snapshots of ordinary logs a hundred times as frequent. |
| **An entry weighs 128 bytes for each job and node that it changes, if that is more than its size** | Chosen. It is one call of the Raft node, `Weigh`, and no stored byte changes. |

A change costs as much as about 60 bytes of a snapshot. So by these figures a replay takes at most half as long as loading the last snapshot, or 0.75 s while that is under 16 MiB. After 1.3 million cancelled jobs, one controller was ready in 11 s with 064e19d, and in 1 s with this. That is one run of each, in whole seconds.

**At a new format.** An entry that raises the format is given a weight that makes a snapshot due at once. A disk that has been through an upgrade therefore holds no entry to replay by the older rules, unless the controller stopped within moments of it. Those rules stay all the same, for such disks and for those that were never upgraded.
