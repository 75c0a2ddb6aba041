"""Call splay's API.

    cluster = splay.Client()
    job = cluster.submit(spec={"gpus": 8, "command": ["python", "train.py"], "dir": "/srv/ada"})
    print(cluster.wait(job["id"])["state"])

Messages are dictionaries with the schema's names, and splay.api has their types.
"""

from __future__ import annotations

import base64
import contextlib
import copy
import functools
import json
import math
import os
import ssl
import time
import typing
import uuid
from collections.abc import Sequence
from typing import Any, TypeVar

from splay import _profile, api
from splay._attempt import Attempt, Failure, Request, controller_name
from splay._failover import Pool
from splay._inherit import inherit
from splay.errors import Error, OutcomeUnknown

_Answer = TypeVar("_Answer")
_DEFAULT_WAIT_S = 20.0  # how long a controller waits for a job if the request does not say
_LAST_ANSWER_S = 1.0  # how long past its timeout `wait` lets an answer come
_LONGEST_WAIT_S = 60.0  # the most that a controller waits in one call


class Client(api.Calls):
    """Has a method for each call of the API, and may be used from any thread.

    Each setting that is not given comes from the environment or the client's file, as on the command
    line. A call keeps trying the controllers for `timeout` seconds, and then raises splay.Error.
    """

    def __init__(
        self,
        config: str | os.PathLike[str] = "",
        *,
        controllers: Sequence[str] = (),
        ca_file: str | os.PathLike[str] = "",
        token_file: str | os.PathLike[str] = "",
        token: str = "",
        timeout: float = 15.0,
    ) -> None:
        if not 0 < timeout < math.inf:
            raise ValueError(f"timeout: {timeout} is not a positive number of seconds")
        listed = _profile.split_addresses(controllers) if isinstance(controllers, str) else list(controllers)
        given = _profile.Profile(listed, os.fspath(ca_file), os.fspath(token_file), token)
        profile = _profile.complete(given, os.fspath(config))
        trust = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        try:
            trust.load_verify_locations(profile.ca_file)
        except OSError as error:
            raise ValueError(f"ca_file: {profile.ca_file}: {error}") from error
        name = controller_name(trust)
        attempt = functools.partial(Attempt, trust=trust, name=name, token=profile.read_token())
        self._pool = Pool(profile.controllers, attempt)
        self._timeout_s = timeout

    def wait(self, id: int, timeout: float = math.inf) -> api.Job:
        """Return a job once it has ended. It outlasts any outage, or raises TimeoutError after `timeout`.

        For an array, call it for each of the jobs.
        """
        deadline = time.monotonic() + timeout
        while True:
            left_s = deadline - time.monotonic()
            wait_s = min(max(left_s, 0.001), _LONGEST_WAIT_S)
            hurried = copy.copy(self)  # A call goes on trying for the client's timeout beyond its wait.
            hurried._timeout_s = min(self._timeout_s, max(left_s - wait_s, _LAST_ANSWER_S))
            try:
                job = hurried.wait_job(id=id, timeout_s=wait_s)["job"]
                if job["state"] in ("JOB_STATE_DONE", "JOB_STATE_FAILED", "JOB_STATE_CANCELLED"):
                    return job
            except Error as error:
                if not error.temporary:
                    raise
            if time.monotonic() >= deadline:
                raise TimeoutError(f"job {id} has not been seen to end within {timeout} s")

    def _call(self, procedure: str, answer: type[_Answer], changes: bool, request: dict[str, Any]) -> _Answer:
        # A key lets the client's own retries make one change. An OpenADR event brings its own.
        if "idempotency_key" in request and not request.get("openadr_event"):
            request["idempotency_key"] = request["idempotency_key"] or uuid.uuid4().hex
        given = {name: value for name, value in request.items() if value is not None}
        if procedure == "Submit" and "spec" in given:
            given["spec"] = inherit(json.loads(json.dumps(given["spec"], default=_to_json)))
        body = functools.partial(_aged, procedure, json.dumps(given, default=_to_json), time.monotonic())
        wait_s = 0.0
        if procedure == "WaitJob":
            wait_s = min(given.get("timeout_s") or _DEFAULT_WAIT_S, _LONGEST_WAIT_S)
        outcome = self._pool.call(Request(procedure, body, changes, wait_s=max(wait_s, 0)), self._timeout_s)
        if not isinstance(outcome, Failure):
            return typing.cast(_Answer, _from_json(outcome, answer))
        if not outcome.doubtful:
            raise Error(outcome.code, outcome.message)
        unknown = OutcomeUnknown(outcome.code, outcome.message)
        unknown.idempotency_key = given.get("idempotency_key")
        raise unknown


def _aged(procedure: str, body: str, began: float) -> bytes:
    """Return a request as it is to be sent now. Its meters' readings have grown older since `began`."""
    if procedure != "ReportMeters":
        return body.encode()
    request = json.loads(body)
    for dated in request.get("readings", []):
        with contextlib.suppress(TypeError, AttributeError):  # the controller says what is wrong
            if dated.get("age_s", 0) >= 0:
                dated["age_s"] = dated.get("age_s", 0) + time.monotonic() - began
    return json.dumps(request).encode()


def _to_json(value: object) -> str:
    if isinstance(value, bytes):
        return base64.b64encode(value).decode()
    if isinstance(value, os.PathLike):
        return os.fsdecode(value)
    raise TypeError(f"a request cannot hold a {type(value).__name__}")


_fields_of = functools.cache(typing.get_type_hints)


def _from_json(value: Any, kind: Any) -> Any:
    """Give a value its type in splay.api. JSON has bytes, 64-bit numbers, infinity and all keys as text."""
    if typing.get_origin(kind) is list:
        return [_from_json(item, *typing.get_args(kind)) for item in value]
    if typing.get_origin(kind) is dict:
        keys, items = typing.get_args(kind)
        return {_from_json(key, keys): _from_json(item, items) for key, item in value.items()}
    if kind is bytes:
        return base64.b64decode(value)
    if kind in (int, float):
        return kind(value)
    if kind is not Any and isinstance(value, dict):  # a newer controller's fields stay as they are
        return {name: _from_json(item, _fields_of(kind).get(name, Any)) for name, item in value.items()}
    return value
