"""Find a controller that works, and repeat only what is safe to repeat. It follows the Go client."""

from __future__ import annotations

import dataclasses
import math
import queue
import random
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any

from splay._attempt import NEW_TICKET, OVERTAKEN, Attempt, Failure, Request

# How long a controller may be silent before the next is asked too. A frozen one then costs no timeout.
_HEDGE_S = 0.5
_HEDGE_AFTER_WAIT_S = 2.0
# After a round in which every controller failed, the client pauses.
_FIRST_PAUSE_S = 0.02
_LAST_PAUSE_S = 0.25
# Hanging up on a change would leave it in doubt. In this time a controller with no majority says so.
_GRACE_S = 1.5
# These take longer, since the controller first finds out which nodes are silent, or waits for a history.
_LISTENING_S = dict.fromkeys(
    ("RemoveNode", "DeclareOff", "ConfirmCap", "ReleaseQueue", "RemoveController", "AddController"), 5.0
)
# How long a cut-off controller's answer is held back in hope of a fresh one.
_HOPE_S = 1.0
# A change that is overtaken this soon has only lost a race, and is begun again. A slower one is
# refused, since whoever made the later change may be relying on it by now.
_RACING_S = 1.0

_UNREPEATABLE = ("StepDown", "Lock", "Stall", "FinishSignIn")


class Pool:
    """The controllers, and the one that answered last. Any thread may use it."""

    def __init__(self, addresses: Sequence[str], attempt: Callable[[str], Attempt]) -> None:
        self.addresses = list(dict.fromkeys(addresses))
        self.attempt = attempt
        self.preferred = random.SystemRandom().choice(self.addresses)

    def call(self, request: Request, timeout_s: float) -> dict[str, Any] | Failure:
        """Make a call. A change goes under a ticket if the controllers ask for one."""
        deadline = time.monotonic() + timeout_s + request.wait_s
        ticket = NEW_TICKET if request.changes else ""
        began = time.monotonic()  # when the ticket was asked for, since it may be answered late
        while True:
            outcome = _Call(self, dataclasses.replace(request, ticket=ticket), deadline).run()
            if not isinstance(outcome, Failure) or outcome.doubtful:
                return outcome
            if outcome.drew_ticket and ticket == NEW_TICKET:
                ticket = outcome.ticket
            elif outcome.ticket == OVERTAKEN and time.monotonic() < min(began + _RACING_S, deadline):
                ticket = NEW_TICKET
                began = time.monotonic()
            else:
                return outcome


class _Call:
    """Tries the controllers in turn, each once at a time, until one succeeds or refuses for good."""

    def __init__(self, pool: Pool, request: Request, deadline: float) -> None:
        self._pool = pool
        self._request = request
        self._deadline = deadline
        self._turns = deque(pool.addresses)
        self._turns.rotate(-pool.addresses.index(pool.preferred))
        self._running: dict[str, Attempt] = {}
        self._finished: queue.SimpleQueue[tuple[str, dict[str, Any] | Failure]] = queue.SimpleQueue()
        self._next_at = -math.inf  # when another controller is asked
        self._pause_s = _FIRST_PAUSE_S
        self._failures: list[Failure] = []
        self._untrusted: set[str] = set()
        self._stale: list[dict[str, Any]] = []  # the answers of controllers that are cut off

    def run(self) -> dict[str, Any] | Failure:
        try:
            self._launch()
            while time.monotonic() < self._deadline:
                if time.monotonic() >= self._next_at:
                    self._launch()
                outcome = self._await(min(self._next_at, self._deadline))
                if outcome is not None:
                    return outcome if isinstance(outcome, Failure) else self._original(outcome)
            grace_ends = time.monotonic() + _GRACE_S + _LISTENING_S.get(self._request.procedure, 0)
            while self._running and self._request.changes and time.monotonic() < grace_ends:
                outcome = self._await(grace_ends)
                if outcome is not None:
                    return outcome
        finally:
            self._failures += [attempt.abandon() for attempt in self._running.values()]
        return self._verdict()

    def _original(self, answer: dict[str, Any]) -> dict[str, Any]:
        """Return the answer to the try that made a change. A duplicate may be one only of another try."""
        patience_ends = time.monotonic() + _HOPE_S
        while answer.get("duplicate") and self._running and time.monotonic() < patience_ends:
            other = self._await(patience_ends)
            if isinstance(other, dict):
                answer = other
        return answer

    def _launch(self) -> None:
        """Ask the next controller that is not being asked."""
        patience_s = self._request.wait_s + _HEDGE_AFTER_WAIT_S if self._request.wait_s else _HEDGE_S
        repeatable = self._request.procedure not in _UNREPEATABLE
        self._next_at = time.monotonic() + patience_s if repeatable else math.inf
        address = next((address for address in self._turns if address not in self._running), None)
        if address is None:
            return
        self._turns.remove(address)
        self._turns.append(address)
        self._running[address] = self._pool.attempt(address)
        threading.Thread(target=self._send, args=[self._running[address]], daemon=True).start()

    def _send(self, attempt: Attempt) -> None:
        self._finished.put((attempt.address, attempt.send(self._request)))

    def _await(self, until: float) -> dict[str, Any] | Failure | None:
        """Wait for one try to end, and return its outcome if that is the call's."""
        try:
            address, outcome = self._finished.get(timeout=max(until - time.monotonic(), 0))
        except queue.Empty:
            return None
        del self._running[address]
        if not isinstance(outcome, Failure) and outcome.get("freshness", {}).get("cut_off"):
            self._stale.append(outcome)
            self._deadline = min(self._deadline, time.monotonic() + _HOPE_S)
            outcome = Failure("unavailable", f"{address} is cut off")
        # If one controller asks for a ticket all do, so no try so far can take effect.
        if not isinstance(outcome, Failure) or outcome.drew_ticket:
            self._pool.preferred = address
            return outcome
        self._note(address, outcome)
        return None

    def _note(self, address: str, failure: Failure) -> None:
        """Decide whether to go on after a failure, and how soon."""
        self._failures.append(failure)
        if failure.untrusted:
            self._untrusted.add(address)
        unsafe = failure.doubtful and self._request.procedure in _UNREPEATABLE
        round_over = len(self._failures) % len(self._turns) == 0
        all_cut_off = self._stale and round_over and not self._running
        if failure.final or unsafe or all_cut_off or self._astray():
            self._deadline = -math.inf
        elif round_over or failure.code == "resource_exhausted":
            self._next_at = time.monotonic() + self._pause_s * random.SystemRandom().uniform(0.5, 1)
            self._pause_s = min(2 * self._pause_s, _LAST_PAUSE_S)
        else:
            self._next_at = -math.inf

    def _astray(self) -> bool:
        """Whether every address is another cluster's, which no retry mends."""
        return len(self._untrusted) == len(self._turns)

    def _verdict(self) -> dict[str, Any] | Failure:
        """Return the youngest stale answer, or else the failure that tells the user most."""
        best = max(reversed(self._failures), key=lambda failure: (failure.final, failure.answered))
        if best.temporary:
            self._pool.preferred = self._turns[0]  # which this call may not have reached
        if best.temporary and self._stale:
            return min(self._stale, key=lambda answer: answer["freshness"].get("age_s", math.inf))
        if self._astray():
            best.code = "unauthenticated"
        elif not best.answered:
            best.message = f"no controller answered ({best.message})"
        # A later refusal does not undo an earlier try, unless no controller could have taken the request.
        doubtful = any(failure.doubtful for failure in self._failures)
        best.doubtful = doubtful and self._request.changes and best.code != "invalid_argument"
        return best
