"""Tell splay where a training step's phases begin.

    for batch in loader:
        splay.compute()
        gradients = step(batch)  # returns when the accelerators are done
        splay.exchange()
        average(gradients)

With PyTorch use splay.pytorch, which knows where the device and DDP's exchange are.
No call holds a job up when no agent is there, and none raises for that.

splay.Client submits jobs, and makes the other calls of the API.
"""

from __future__ import annotations

import inspect
import math
import os
import signal
import socket
import threading
import time
import traceback

from splay.client import Client
from splay.errors import Error, OutcomeUnknown

__all__ = ["Client", "Error", "OutcomeUnknown", "checkpoint", "compute", "exchange"]

_REPLY_S = 0.1  # an agent that takes longer is treated as absent
_RETRY_S = 2.0  # and is not tried again for this long
_LONGEST_WAIT_S = 60.0
_LONGEST_WITHIN_S = 3600.0
_LONGEST_LINE = 64


class _Agent:
    """This process's connection to its node's agent."""

    def __init__(self) -> None:
        self._lock = threading.RLock()  # a signal handler may call in on the thread that holds it
        self._talking = False
        self._socket: socket.socket | None = None
        self._retry_at = float("-inf")
        self.turn: float | None = None  # when the checkpoint that is due may be taken

    def tell(self, line: bytes, *, reply: bytes | None) -> float:
        """Send a line, and return the seconds in the reply that begins with that word."""
        address = os.environ.get("SPLAY_HOOK")
        if not address or time.monotonic() < self._retry_at:
            return 0.0
        with self._lock:
            # A handler's call goes without the agent: the next reply is for the call that it interrupted.
            if self._talking or time.monotonic() < self._retry_at:
                return 0.0
            try:
                self._talking = True
                return self._talk(address, line, reply)
            except BaseException as error:
                self.close()  # an unread reply would pass for the next one
                if not _is_the_connections(error):
                    raise
                self._retry_at = time.monotonic() + _RETRY_S
                return 0.0
            finally:
                self._talking = False

    def _talk(self, address: str, line: bytes, reply: bytes | None) -> float:
        if self._socket is None:
            self._socket = socket.socket(socket.AF_UNIX)
            self._socket.settimeout(_REPLY_S)
            self._socket.connect("\0" + address[1:] if address[0] == "@" else address)
        self._socket.sendall(line, socket.MSG_NOSIGNAL)
        return _parse(self._socket.recv(_LONGEST_LINE), reply) if reply else 0.0

    def close(self) -> None:
        if self._socket is not None:
            self._socket.close()
            self._socket = None


def _is_the_connections(error: BaseException) -> bool:
    """Tell a failure of the connection from what a signal handler raised meanwhile.

    The two may be of one type, such as TimeoutError, but a handler leaves its frame in the traceback.
    """
    if not isinstance(error, (OSError, ValueError)):
        return False
    # Other frames may be those of a library that wraps the socket. A handler may be any callable,
    # and may have removed itself, so it is also known by its argument: the frame that it interrupted.
    installed = [getattr(signal.getsignal(number), "__code__", None) for number in signal.valid_signals()]
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    for interrupted, frame in zip(frames, frames[1:]):
        names, rest, _, values = inspect.getargvalues(frame)
        arguments = [values.get(name) for name in names]
        if rest and isinstance(values.get(rest), tuple):
            arguments += values[rest]
        if frame.f_code in installed or any(argument is interrupted for argument in arguments):
            return False
    return True


def _parse(line: bytes, expected: bytes) -> float:
    word, microseconds = line.split()
    if word != expected or not line.endswith(b"\n"):
        raise ValueError(line)
    return max(int(microseconds) / 1e6, 0.0)


_agent = _Agent()


def _forget_parent() -> None:
    """Keep a forked child, such as a data loader, off its parent's connection."""
    global _agent
    _agent.close()
    _agent = _Agent()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget_parent)


def compute() -> float:
    """Announce a compute phase, wait if asked to, and return the seconds waited."""
    wait = min(_agent.tell(b"compute\n", reply=b"wait"), _LONGEST_WAIT_S)
    if wait:
        time.sleep(wait)
    return wait


def exchange() -> None:
    """Announce that the accelerators have finished computing, before the exchange begins."""
    _agent.tell(b"exchange\n", reply=None)


def checkpoint(within: float = 120.0) -> bool:
    """Return whether it is the job's turn to take a checkpoint that is due.

    If not, go on training and ask again after the next step. The answer is yes at
    most `within` seconds after any time of asking, so a shorter span overrides a longer
    one. It never sleeps.
    """
    if math.isnan(within):
        raise ValueError("within must be a number of seconds, not nan")
    within = min(max(within, 0), _LONGEST_WITHIN_S)
    turn = _agent.turn  # read once, since a signal handler or another thread may take it
    if turn is None or turn > time.monotonic() + within:
        until = _agent.tell(b"checkpoint %d\n" % (within * 1e6), reply=b"turn")
        turn = _agent.turn = time.monotonic() + min(until, within)
    if time.monotonic() < turn:
        return False
    _agent.turn = None
    return True
