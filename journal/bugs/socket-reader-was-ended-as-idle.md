# A program that received from a socket was ended as idle

**Found by** an independent tester (a model), on real processes. 0.6.0 has it too.

A shell's program received 1 MB a second into memory by `recv`, and the job was ended as idle.

**Cause.** The kernel's count of a process's reads and writes leaves out `send` and `recv`.

**Fix.** The supervisor also reads the counters of the task's TCP connections, by `pidfd_getfd` and `TCP_INFO`.

**Cost.** It lists the task's descriptors at each look, which is at most four times in a span or every 10 s. The call needs Linux 5.6. Other sockets have no such counters, and a connection that opens and closes between two looks is not seen.

**Other sockets.** The supervisor now also hangs a BPF program on the tracepoints `sock_send_length` and `sock_recv_length`, which adds up the bytes of the task's cgroup. It runs at every send and receive on the node while a job with `--idle` is there, at a cost that we did not measure. It needs root, cgroups and Linux 6.3, and elsewhere the bug is open. We did not build the way that needs none of those, which is to count any process that has a socket and wakes up: a notebook's server does that while it idles, so its job would never end.

**Tests.** `TestATransferOnASocketIsWork`, `TestATransferOnAUnixSocketIsWork`, and the open `TestATransferOnAUnixSocketIsWorkWithoutTracepoints`.
