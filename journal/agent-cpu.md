# Fitting an agent and its guard into 2% of a core

## The problem

With several jobs on a node, the pair took 2.2% of a core on average and 3.0% at most (100 nodes, `scenarios/live/failover.json`).

Encoding was the suspect, as the datagrams are CBOR with field names. It was not: sealing and opening one takes 6 µs, a few dozen times a second. Each thread's `schedstat` showed
that about half of the time went to the Go runtime's monitor thread, which woke 320 times a second in the agent. An ordinary system call wakes it if the process was idle, and it
then polls at 20 µs. A process that sleeps between tiny pieces of work pays that at nearly every piece.

## Options

Three builds side by side, 8 nodes for 15 s, one run each, all with `GOMAXPROCS` 1:

| build | mean | highest |
|---|---|---|
| package net, and `unix.ClockGettime` | 2.3% | 2.9% |
| the clock read by a raw system call | 2.5% | 3.4% |
| the sockets too (`internal/daemon/quiet`) | 1.4% | 1.9% |

The clock alone looked like the cause, being read at every wake-up, and gained nothing: one ordinary call in a wake-up is as bad as ten.

A hand-written `poll` loop was not tried. It would need a second driver for benchmarks that pack agents into a process.

## The rules in detail, as of 0.6.0

On real accelerators, outside mode `shadow`, the guard and the backstop run in real time (`SCHED_RR`, at priorities 1 and 2), so that jobs cannot make the floor late. One that uses over half of a processor for a second runs at a niceness of -10 until it uses less, so it cannot lock up the machine.

On real accelerators, the agent, the guard and the backstop each make about 45 threads for eight accelerators when they start, so they go on while the machine has no process id left.

An accelerator with no job is read ten times a second, and one with a job forty times.
