# A program that received from a socket was ended as idle

**Found by** an independent tester (a model), on real processes. 0.6.0 has it too.

A shell's program received 1 MB a second into memory by `recv`, and the job was ended as idle.

**Cause.** The kernel's count of a process's reads and writes leaves out `send` and `recv`.

**Fix.** The supervisor also reads the counters of the task's TCP connections, by `pidfd_getfd` and `TCP_INFO`.

**Cost.** It lists the task's descriptors at each look, which is at most four times in a span or every 10 s. The call needs Linux 5.6. Other sockets have no such counters, and a connection that opens and closes between two looks is not seen. That is a known issue.

**Test.** `TestATransferOnASocketIsWork`.
