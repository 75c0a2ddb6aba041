"""One try of a call at one controller."""

from __future__ import annotations

import contextlib
import http.client
import json
import socket
import ssl
import threading
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from splay.errors import Error

NEW_TICKET = "new"
OVERTAKEN = "overtaken"

_CONTROLLER_NAME = "controller.splay.invalid"  # in every controller's certificate
_CONNECT_S = 3.0
# From a controller, any other code means that the call changed nothing.
_DOUBTFUL = ("unknown", "deadline_exceeded", "canceled", "internal")


@dataclass(frozen=True)
class Request:
    """What every try of one call sends."""

    procedure: str
    body: Callable[[], bytes]  # as it is to be sent now
    changes: bool
    ticket: str = ""
    wait_s: float = 0.0  # how long it asks the controller to wait


class Failure(Error):
    """Why one try failed."""

    answered = False  # a controller said so
    doubtful = False  # the controller may have acted on the request
    untrusted = False  # the server's certificate is not the cluster's
    ticket = ""  # the answer's header

    @property
    def drew_ticket(self) -> bool:
        return self.ticket not in ("", OVERTAKEN)

    @property
    def final(self) -> bool:
        """Whether no other controller would answer differently."""
        return not self.temporary or self.ticket == OVERTAKEN


def controller_name(trust: ssl.SSLContext) -> str:
    """Return the name to ask a controller for.

    While the cluster's key is rotated, a controller shows the old key's certificate. So a client that
    trusts only the new authority asks for that one's by name, as the Go client does.
    """
    subjects: list[Any] = [authority["subject"] for authority in trust.get_ca_certs()]
    names = [dict(part[0] for part in subject) for subject in subjects]
    ours = [name for name in names if name.get("commonName", "").startswith("splay cluster ")]
    generation = ours[0].get("serialNumber") if len(ours) == 1 else None
    return f"key-{generation}.{_CONTROLLER_NAME}" if generation else _CONTROLLER_NAME


class Attempt:
    """A try has a connection of its own, so that it is known whether its request was sent."""

    def __init__(self, address: str, trust: ssl.SSLContext, name: str, token: str) -> None:
        self.address = address
        self._trust = trust
        self._name = name
        self._token = token
        self._lock = threading.Lock()
        self._socket: socket.socket | None = None  # from just before the request is sent
        self._abandoned = False

    def send(self, request: Request) -> dict[str, Any] | Failure:
        """Return the controller's answer. It blocks until there is one, or the try is abandoned."""
        host, _, port = self.address.rpartition(":")
        try:
            plain = socket.create_connection((host.strip("[]"), int(port)), _CONNECT_S)
            with plain, self._trust.wrap_socket(plain.dup(), server_hostname=self._name) as secure:
                with self._lock:
                    if self._abandoned:
                        return self._lost("no answer in time")
                    self._socket = plain
                secure.settimeout(None)
                return self._exchange(secure, request)
        except ssl.SSLCertVerificationError:
            failure = self._lost("it is not a controller of the cluster that the CA file belongs to")
            failure.untrusted = True
            return failure
        except (OSError, ValueError, http.client.HTTPException) as error:
            return self._lost(str(error))

    def abandon(self) -> Failure:
        """Hang up. A request that has not been sent by now never will be."""
        with self._lock, contextlib.suppress(OSError):
            self._abandoned = True
            if self._socket is not None:
                self._socket.shutdown(socket.SHUT_RDWR)
        return self._lost("no answer in time")

    def _exchange(self, secure: ssl.SSLSocket, request: Request) -> dict[str, Any] | Failure:
        headers = {"Authorization": "Bearer " + self._token, "Content-Type": "application/json"}
        if request.ticket:
            headers["Splay-Ticket"] = request.ticket
        connection = http.client.HTTPConnection(self.address)
        connection.sock = secure
        connection.request("POST", "/splay.v1.Splay/" + request.procedure, request.body(), headers)
        with connection.getresponse() as response:
            if "Splay-Controller" not in response.headers:
                return self._lost(f"HTTP status {response.status}")
            answer: dict[str, Any] = json.load(response)
        if response.status == http.HTTPStatus.OK:
            return answer
        code = answer.get("code", "unknown")
        message = answer.get("message", code)
        failure = self._lost(message) if code in _DOUBTFUL else Failure(code, message)
        failure.answered = True
        failure.ticket = response.headers.get("Splay-Ticket", "")
        return failure

    def _lost(self, why: str) -> Failure:
        failure = Failure("unavailable", f"{self.address}: {why}")
        failure.doubtful = self._socket is not None
        return failure
