"""Tell splay where a training step's phases begin.

    for batch in loader:
        splay.compute()
        gradients = step(batch)  # returns when the accelerators are done
        splay.exchange()
        average(gradients)

With PyTorch use splay.pytorch, which knows where the device and DDP's exchange are.
Both calls do nothing when no agent is there, and neither ever raises.
"""

from __future__ import annotations

import os
import socket
import threading
import time

__all__ = ["compute", "exchange"]

_REPLY_S = 0.1  # an agent that takes longer is treated as absent
_RETRY_S = 2.0  # and is not tried again for this long
_LONGEST_WAIT_S = 60.0
_LONGEST_LINE = 64


class _Agent:
    """This process's connection to its node's agent."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._socket: socket.socket | None = None
        self._retry_at = float("-inf")

    def tell(self, line: bytes, *, reply: bool) -> float:
        """Send a line, and return how many seconds the agent wants the job to wait."""
        address = os.environ.get("SPLAY_HOOK")
        if not address or time.monotonic() < self._retry_at:
            return 0.0
        with self._lock:
            try:
                if self._socket is None:
                    self._socket = socket.socket(socket.AF_UNIX)
                    self._socket.settimeout(_REPLY_S)
                    self._socket.connect("\0" + address[1:] if address[0] == "@" else address)
                self._socket.sendall(line, socket.MSG_NOSIGNAL)
                return _parse(self._socket.recv(_LONGEST_LINE)) if reply else 0.0
            except (OSError, ValueError):
                self.close()
                self._retry_at = time.monotonic() + _RETRY_S
                return 0.0

    def close(self) -> None:
        if self._socket is not None:
            self._socket.close()
            self._socket = None


def _parse(line: bytes) -> float:
    word, microseconds = line.split()
    if word != b"wait" or not line.endswith(b"\n"):
        raise ValueError(line)
    return min(max(int(microseconds) / 1e6, 0.0), _LONGEST_WAIT_S)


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
    wait = _agent.tell(b"compute\n", reply=True)
    if wait:
        time.sleep(wait)
    return wait


def exchange() -> None:
    """Announce that the accelerators have finished computing, before the exchange begins."""
    _agent.tell(b"exchange\n", reply=False)
