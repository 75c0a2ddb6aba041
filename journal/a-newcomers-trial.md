# A newcomer's trial

By a newcomer (a model), at 48aa8975. Until the trial was over, it read only the README, the manual, the release's unit files and what the programs printed.

## The question

Can somebody who knows nothing of splay install a site from the release archive, and look after it, by the manual alone?

Yes. It took 14 minutes on two cores. One piece of the program's own advice did not work when it was followed to the letter.

## The site

Three controllers, four nodes and an operator's machine were each a set of namespaces on one bridge, with their own `/etc`, `/var/lib` and cgroup. The processes, sockets and disks were real. The accelerators were a mock of NVML, with a CDI file that had no real devices. There was no systemd, so the units' commands were run by hand, and `splay.sysctl` was not installed. The image held BusyBox, and a local registry served it without TLS.

## Steps and times

The times are by the wall clock, with the reading and the making of the namespaces, so they are not benchmarks.

| minute | step | outcome |
|---|---|---|
| 1 | The README's `up`, `submit` and `logs` | They worked as written. The last two took under 2 s each. |
| 3 | `packaging/release` | It took 1 min 51 s. |
| 8 | `tools/quicktest` | It was stopped after 5 minutes to free the two cores, with 49 packages passed and none failed. |
| 9 | Install, found and enrol | Stumbles 1 and 2. |
| 11 | Jobs from an image, on two nodes and on three | Stumbles 3 and 4. |
| 12 | Kill one of the job's nodes, and cut the cap from 40 kW to 30 kW | The cut was in force at once, and said what it assumed of the silent node. |
| 13 | Get the job running again | Stumble 5. It ran on other nodes within 4 s of the right command. |
| 13 | Bring the node back | Stumble 6. |
| 13 | Cut to 20 kW, and to 10 kW, which was under the floors | The second exited with 3, and said what could not be shed. |
| 14 | Order and end curtailments, drain, make teams, back up and restore | No stumble. Both running jobs outlived the restore. |

The mock cards drew their idle power throughout, so no cut or curtailment had to slow a job. The trial tested the orders and their wording, and not their enforcement.

## Stumbles and mends

| | what was said | what happened | the mend |
|---|---|---|---|
| 1 | "Copy `cluster.key` to `/etc/splay`" | Only the Debian package makes that directory. After the archive's steps it did not exist. | The archive's steps make it. |
| 2 | `splay nodes` said `ready` and `no cgroup`, with no reason. `submit --wait` said "submitted job 1", and nothing more for 40 s. | The trial's own mounts hid the cgroups. The job made eight attempts, and left all four nodes `draining` with "could not start job 1; its agent's log says why". The log did say why. The nodes were still `draining` once mended and restarted, and the newcomer wrongly took that to be for good. They were set aside for a time, and the manual did not say that this shows as `draining`. | The page on installing says what `no cgroup` means, where to see why a job waits, and how a node that is set aside looks and is put back. |
| 3 | "the node has no trusted connection to the image's registry" | The example lists a registry with no scheme. The table of causes had the answer. | A comment in the example shows `http://`. |
| 4 | "failed (exited with code 126 on node n2)", and in the log "unresolvable CDI devices nvidia.com/gpu=0, …" | The trial had no CDI file yet. The manual promises that the reason has the cause, but this one had none, and the table lacked it. | The table has a row for it. |
| 5 | "n2 counts as off until it is heard" | The page on looking after nodes had no step for a node that has died. Its nearest, `splay nodes down n2 --powered-off`, left the job waiting. Only `nodes remove` frees it, which that page offered for retiring a node. The job's reason did name that command, once `splay requeue` had been tried. | That page has a row for it, and the help of `nodes down` points to `nodes remove`. |
| 6 | "node 2 has been removed, …; to enrol it again, delete its node.json" | The file was deleted and the agent restarted. It came up as node 2 again, with the same error, since a running agent saves that file every few seconds. Stopping the agent first worked. | Six messages and the manual say to stop the agent first. `TestARemovedNodeEnrolsAgainAsItsAgentAdvises` follows the advice. |
| 7 | "requires at least 2 arg(s), only received 1 … See splay rsh --help." | That was the answer to `splay rsh --help`, and was known already. The command parses no flags, because they belong to the remote command. | `--help` or `-h` in the node's place prints the help. `TestRshGivesHelpUnlessTheFlagIsTheCommands` checks that later flags are left alone. |

Both tests fail without their mends. The manual grew by 116 words.

For the sixth, the agent could instead stop saving a file that has gone. That was not built, because a file that is deleted by accident would then cost a healthy node its identity at its next restart.

## What is not mended

- A node that a restore forgot still has the reason "delete its node.json and restart its agent". The applier stores those words, so old and new controllers would hold different states if they changed without a new format.
- A node with no cgroups shows as `ready` until it has failed to start a job.
- `submit --wait` does not say why its job waits, though `splay shell` does.
- A job that fails for want of a CDI file has the cause in its log, and not in its reason.
- `splay nodes` does not say that a node which is [set aside](../docs/concepts/scheduling.md#bad-nodes) will be tried again, or when.
