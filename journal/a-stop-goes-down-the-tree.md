# A stop goes to the command first, and then down the tree

## The problem

A stop froze the task and sent SIGTERM to every process group at once. An independent tester (a model) ran PyTorch under it, and a trainer that saves on SIGTERM lost its checkpoint in three ways.

| what ran | what happened |
|---|---|
| `DataLoader(num_workers=2)` | The workers died, and PyTorch raised an error in the trainer. Nothing was saved in 3 runs of 3. Under Apptainer the image's mount died too. |
| `torchrun` | Each worker got one signal from splay and one from its launcher. |
| `torchrun` with `--grace 2m` | It killed a save of 35 s after 30 s. `TORCH_ELASTIC_SHUTDOWN_TIMEOUT` is now set from the grace. |

The invariant is now: **splay signals no process twice, and none whose parent could still need it or signal it.**

## Options

The first and the last were run. The others were ruled out by the forms in `TestATrainerSavesHoweverItIsWrapped`, on paper.

| rule | what it loses |
|---|---|
| every process at once | Loaders, and workers that quit on a second signal. |
| the command, then everything once it has exited | `sh -c 'python train.py; more'`. The shell dies at once, so the trainer and its loader are signalled together. |
| the command, then each process once it is an orphan | A shell with a trap. It runs no trap while a command is in the foreground, so the trainer hears nothing until SIGKILL. The old rule saved that one. |
| the same, and always through shells | `trap 'kill $!; wait' TERM`, whose trainer gets two. |
| wait half the grace before signalling the orphans of a process that had a handler | It holds a node for up to 15 minutes for a `sleep`. |
| a flag that says whom to signal | The default would still lose checkpoints. |
| **orphans, and a look at what a shell's trap did** | Chosen. |

The kernel does not say which signals a process has had. But a stopped process shows those that are pending. So a trapping shell's children are held with SIGSTOP while the shell reacts, usually for a few milliseconds, and splay passes the signal on only if the shell did not and merely waits again.

The rule of orphans also ended the freeze and the wait for processes that block every signal. A child that is forked during the stop becomes an orphan later, so it cannot be missed.

## torchrun

torchrun 2.13 passes the signal on with `killpg`, which reaches the loader's workers. Those exit quietly only for a signal from their own parent. No setting changes that, and no process can move another's child to a new group.

So where a worker has a handler and children in its group, splay signals the workers and then the command. That has a cost: torchrun has not heard of the stop, so if one worker exits with an error it signals the others and gives them 30 s. Without a loader splay goes through torchrun, which then waits for the whole grace. Holding torchrun with SIGSTOP was ruled out, since it serves the store that a distributed checkpoint may need.

## What the tests found

The test runs 23 forms under dash and bash, with a trainer that needs its loader and its output, and quits on a second signal.

- **`python train.py | tee log`.** Both lose their parent together, and the trainer would die of a broken pipe. A reader with no handler now waits for its writers. The first version lost 4 of 16 runs, because it looked for the writer just as the kernel was moving that to its new parent. No single look decides any more.
- **A wrong guess about the foreground.** A shell's background commands ignore SIGQUIT, so that seemed to tell them apart. But Go programs and torchrun install a handler for it. Behind a polling loop such a program was signalled by splay and then by the trap. The newest child now goes first.
- **torchrun's exit barrier.** One run of about ten with the real torchrun on two nodes still had processes two minutes after the stop. Its log was not kept, so the cause is inferred: a torchrun that sees its workers succeed before it has the signal waits 300 s for the other nodes, in a call that runs no Python handler. It is now killed 5 s after its workers have gone.

## What a tester found

An independent tester (a model) ran 24 more wrappers on real processes, with a trainer that has a loader. The trainer saved beside its loader, after one signal, under none with 8071972e, 10 with the first version of this rule, and 20 now. One of the other four has no trainer. Under eight that 8071972e had at least signalled, the first version sent nothing until SIGKILL.

| wrapper | cause | change |
|---|---|---|
| a script or launcher that outlives the inner script which ran the trainer | Orphans waited for the command's exit, and the command waited for their output. | Only daemons and new processes wait for that. |
| `trap wait TERM; (./train; ./test) & wait` | The subshell has no handler, so it was left alone. | splay looks through such a shell, and holds what it finds there too. |
| a trap behind `loss=$(./train)` | The shell sleeps in `read`, which did not count as waiting. | It counts. |
| `timeout 4h ./train` | It signals its whole group, and so the loader. | splay signals its command in its place. |

## Wrappers that hide what they do

Four forms were left, which `TestATrainerGetsOneSignalFromAWrapperThatHidesWhatItDoes` has. A script that notes the signal and polls, and a launcher that ignores it, gave the trainer none. A launcher that passes it on and exits, and a script with `set -m`, gave it two.

No look at the wrapper can mend that. A script that polls may pass the signal on at its next turn, or never, and the two are alike until it does. So splay must be free to send the signal itself, and to take back a second one.

| option | what it loses |
|---|---|
| Hold the children of every launcher, as those of a shell are | A wrapper that is slower than the hold, and job control, which sees a held child. Ruled out on paper. |
| Freeze them by cgroup | The same slow wrapper, and nodes with no cgroups. Ruled out on paper. |
| Send the doubtful signal at half of the grace | A save that takes longer than that still gets two. Ruled out on paper. |
| **Trace the programs beneath such a wrapper, and drop any second SIGTERM** | Chosen. All four forms save, and so does one that passes the signal on after splay has sent its own. |

`PTRACE_SEIZE` stops nothing, and the parent cannot see it. The supervisor's one wait for its children takes the kernel's notices of stops, so the tracer asks each thread whether it has stopped. Only programs that have a handler and were launched by a doubtful wrapper are traced, and only during a stop. The command, a loader's forked workers and torchrun's workers are not.

An independent tester (a model) found two faults in the first version, on real processes.

| trainer | what happened | change |
|---|---|---|
| It saves, restores the default action, and sends itself SIGTERM. | That was dropped as a second signal, so it trained on until SIGKILL. | A program's own SIGTERM is let through. |
| It has signals often. | Each waited for a poll of 5 ms. A Go program's save took 4.5 s in place of 1.9 s, and Python under a timer of 1 ms never saved. | SIGCHLD wakes the tracer. |

## Where tracing is refused, and workers that look like trainers

Two kinds were left. With `ptrace` forbidden or a debugger attached, the four forms failed as before. And a launcher that ignores the signal, and runs the same executable as its trainer, gave it none.

| option | result |
|---|---|
| Send the doubtful signal at half of the grace, always | A script that polls would cost its trainer half of the grace, and one that passes the signal on after 3 s would give a long save two. Kept only where nothing better is known. |
| Send it after 2 s, as under tracing | `trap 'sleep 2.5; kill $!; wait' TERM` would give two, where it had given one. Ruled out on paper. |
| **Hold the program for those 2 s, then signal it and stop the script** | Chosen. A held program shows any signal that the script sends, and a stopped script sends no second one. |
| **Tell a trainer from a worker by how it was started** | Chosen. The executable was the wrong test. A loader's worker is a fork, or has `--multiprocessing-fork` among its arguments, and a launched trainer is neither. |
| **Tell a forked trainer from a loader by `SigCgt`** | Chosen. PyTorch's and Paddle's loaders catch SIGBUS and SIGSEGV, and not SIGILL, as their sources show. Any other worker with a handler is signalled at half of the grace. |

With a debugger attached, the trainer now saves after one signal under all seven wrappers that are tested, on real processes.

## A launcher that exits, with no tracer

A program that could not be traced, and whose launcher exited at SIGTERM, was signalled at half of the grace. That was its second signal if the launcher had passed the first on, and too late if not. We had written that nothing but a tracer could tell the two apart. That was wrong, since a held program shows a pending signal beneath any parent, and not only a shell.

| option | result |
|---|---|
| A seccomp filter that reports each `kill` to the supervisor | It needs `no_new_privs` or root at the launch, takes the one listener that container runtimes use, and fails every `kill` once the supervisor is gone. Ruled out on paper. |
| The kernel's tracepoint for signals | It needs more privilege than `ptrace`, which is already refused. Ruled out on paper. |
| Hold the program until its launcher acts | A trainer that needs a launched helper in order to save would never do so. Ruled out on paper. |
| **Hold it for up to 2 s** | Chosen. A save of 8 s in a grace of 10 s gets no second signal, and the trainer of a launcher that only exits is signalled at once. A trainer loses up to 2 s if it needs a helper that cannot be traced. |

Two kinds of launcher see the hold. One such as `su` stops itself when its child stops, so the hold then ends and both are continued. And the kernel sends SIGHUP to a process group that has a stopped member as its last parent in the session exits. With a trainer in a group of its own, that killed the save in the one run that was made, so such a trainer is not held.

The first version looked only at a program's main thread. Under a debugger, SIGSTOP stops only the thread that takes it until the debugger passes it on, so another thread took the launcher's SIGTERM unseen. The trainer then got a second one, in 74 of 180 trials on two crowded cores and in none of 30 on idle ones. A program now counts as held only once all of its threads have stopped, and none of 180 failed. The test is `TestATrainerThatCannotBeTracedGetsOneSignalFromEveryWrapper`.

## What is left

A wrapper may take longer than the hold, or have put its program where it cannot be held. Take one that waits, passes the signal on and exits, and one that waits as long and only exits. A running program takes a signal within microseconds, and the kernel keeps no count of that. If its handler only sets a flag, all that an untracing supervisor can read is the same in both. So it either signals the first twice, or the second never. A longer hold moves that line, and costs every trainer that needs its helper as much of its grace. Half of the grace keeps any save that takes under half, in both cases. That holds only for an agent that is not root: [the tracepoint was ruled out wrongly](bugs/slow-launcher-brought-a-second-sigterm.md). For such an agent it stays a known issue.
