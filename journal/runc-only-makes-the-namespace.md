# runc only makes the namespace

## The problem

An independent tester (a model) found four ways past the guards of images, and three ways in which a sound job failed. In 0.6.0, runc was given the job's directory, mounts, groups and command, and splay tried to make that safe: mounts stayed read-only until runc had finished, and the directory was entered a second time as the job. Those guards covered the mounts. They missed `/proc/PID/root`, the node's directories in `/dev/shm`, and the image's `/etc/group`.

The rule is now: **root follows no path that the job or its image names.**

## The options

Only the last was built. The others were ruled out on paper.

| option | what it leaves |
|---|---|
| Refuse a `--dir` in `/proc` or `/dev`, and remove numeric names from `/etc/group` | An image's link leads anywhere, and a mount can bring its own `/etc/group`. A squashed home still fails. |
| Require a newer runc | It mends the groups alone, and Debian 12 has 1.1.5. |
| Have runc start splay's own program, which then drops its rights | That program needs the node's C library, so root would load code among an image's files. |
| A process namespace, to hide `/proc/PID/root` | The command would be process 1, and [that was rejected before](images.md). |
| **`runc create`, and never `runc start`** | Chosen. A session's child already entered the container and became a command, and a test held that to be equal to the task's own. Now the task's first child does the same. |

runc still makes `/proc`, `/sys` and `/dev`, applies the CDI's devices, mounts and hooks, and changes the root. Its process waits for a start that never comes, and is killed once splay has opened its mount namespace. runc insists on finding a program, so that is `/proc/self/exe`.

## Targets and the working directory

Both may be missing from an image, and were always made. The thread that finishes the container opens each path with the job's ids for file systems, and refuses the links of `/proc`. Root then makes one missing name in the parent that was opened, and only if that parent's mount is the overlay or the task's own shared memory.

The first draft found the id of the shared memory by its path, after the job's mounts were in place. Reading it again showed that an image's link can put one of those mounts on `/dev/shm`, and root would then have made directories in it. The id is now taken from the tree before it is attached, and the test has that case.

runc itself works in `/dev`, `/proc`, `/sys` and `/etc`, so none of them may be a link. The first three are replaced, since they are covered anyway.

## What it changed besides

The command is the supervisor's own child under both drivers. So the file that passed its id on has gone, with the second way to open a log and the reading of runc's messages for a missing program. A job's secrets are no longer in the bundle.

A vendor's `createContainer` hook still runs as root among the image's files, as under any runtime. It runs before the job's mounts and the node's shared memory are there.
