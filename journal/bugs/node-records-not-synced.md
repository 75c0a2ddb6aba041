# Some of a node's records did not outlast a power cut

**Found by** a model that read the source.

| the record | the mistake | after a power cut |
|---|---|---|
| `ballast.json` | It was written in place, with no sync. | It could be empty, so that ballast was off. |
| `unlimited` | It was written durably, but its removal was not synced. | A node could be unlimited again, and its agent refuse to start. |
| `limits-taken.json` | Its removal was not synced. | Limits that had been given back could pass for splay's. |
| the agent's directory | Its own name was not synced when it was made. | The first records in it could be lost with it. |

All now go through package `durable`, at the cost of one sync each. `meters.json`, a task's claim file and its log are unsynced on purpose, since a power cut ends their tasks.

**Tests.** `TestTheProofOfBallastIsReplacedWhole` in `nvml` fails without the fix. `TestADirectoryIsMadeAndAFileRemovedAnyNumberOfTimes` covers the new calls, but no test here cuts the power, so none can see the syncs themselves.
