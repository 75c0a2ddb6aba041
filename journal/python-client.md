# The Python client speaks JSON with the standard library

**The problem.** A researcher who tried splay submitted from Python with eight lines of `urllib`. Those had no failover, made a second job when they were repeated, and could not raise a cap, which needs a ticket.

The client lives in the package that training jobs already import for the hook. So it must add no dependency that could clash with a training environment's own.

| option | outcome |
|---|---|
| `grpcio` or `connect-python`, with generated `_pb2` files | Not built. Those files demand a `protobuf` at least as new as their compiler, and training environments pin that library. Neither has the failover or the tickets, which are most of the work. |
| Run `splay … -o json` | Not built. The logic would be written once, but every notebook would need the program, and the calls would follow its flags and not the schema. |
| Typed dictionaries that are generated from the schema, sent as JSON | Chosen. The generator that already served the dashboard gained a second language, and CI fails if its output is stale. Only reading `client.yaml` needs another package. |

**The cost** is that the rules of retrying are written twice, in `client/retry.go` and `python/splay/_failover.py`. A change to one must be made in the other.

**Each try has a connection of its own.** A request that is written to a connection which has died while idle may or may not have arrived, so every call after a controller's restart would be in doubt. With a new connection, a failure before the handshake ends proves that nothing was sent. A program that submits thousands of jobs should use an array.

**A wrong guess.** `wait` first returned any job that was neither queued nor running, and so took one that was still stopping for ended. It now names the three final states.
