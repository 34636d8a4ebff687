"""Calls of torc's JSON API, which are repeated until they are answered."""

import json
import os
import random
import socket
import ssl
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from typing import Any, Generic, TypeVar
from urllib.parse import urlsplit

T = TypeVar("T")
Json = dict[str, Any]

# gRPC's codes.
RESOURCE_EXHAUSTED, FAILED_PRECONDITION, ABORTED, OUT_OF_RANGE, UNAVAILABLE = 8, 9, 10, 11, 14

# After this many seconds a call goes to the next endpoint, with twice the time.
FIRST_PATIENCE = 5.0
# A lease is not renewed. It names new commits for this many seconds, and then lasts long enough for the last of them.
LEASE_IN_USE = 300
LEASE_SLACK = 60


class Error(Exception):
    """One of the two below."""


class Refused(Error):
    """Nothing was changed. `code` is gRPC's, if a node has given one that repeating would not change."""

    def __init__(self, message: str, code: int | None = None) -> None:
        super().__init__(message)
        self.code = code


class OutcomeUnknown(Error):
    """The commit may have happened, or may still. It happens at most once, and wholly."""


class Failure(Exception):
    """Of one attempt."""

    def __init__(self, message: str, code: int | None = None) -> None:
        super().__init__(message)
        self.code = code
        self.may_have_run = code is None or (code == UNAVAILABLE and "nothing was changed" not in message)
        is_overloaded = code == RESOURCE_EXHAUSTED and "too many requests" in message
        self.may_pass = code in (None, UNAVAILABLE, ABORTED) or is_overloaded


def attempts(deadline: float) -> Iterator[None]:
    """Yields at once, and then after ever longer pauses until the deadline."""
    longest_pause = 0.01
    yield
    while (pause := random.uniform(0, longest_pause)) < deadline - time.monotonic():
        time.sleep(pause)
        longest_pause = min(2 * longest_pause, 1.0)
        yield


class Pool(Generic[T]):
    """Idle things, each for one thread at a time. A forked process must not use its parent's."""

    def __init__(self) -> None:
        self._idle: tuple[int, list[T]] = (os.getpid(), [])

    def take(self) -> T | None:
        try:
            return self._own().pop()
        except IndexError:
            return None

    def give_back(self, thing: T) -> None:
        self._own().append(thing)

    def _own(self) -> list[T]:
        if self._idle[0] != os.getpid():
            self._idle = (os.getpid(), [])
        return self._idle[1]


class UnixConnection(HTTPConnection):
    def __init__(self, path: str) -> None:
        super().__init__("localhost")
        self.path = path

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(self.timeout)
        self.sock.connect(self.path)


class Endpoint:
    def __init__(self, text: str, tls: ssl.SSLContext | None) -> None:
        self.text, self.tls = text, tls
        self.url = urlsplit(text if "://" in text else f"{'https' if tls else 'http'}://{text}")
        self.idle: Pool[HTTPConnection] = Pool()
        if self.url.scheme not in (["https"] if tls else ["http", "unix"]):
            raise ValueError(f"{text}: an endpoint has https if it has certificates, and otherwise http or unix")
        if self.url.scheme != "unix" and not (self.url.hostname and self.url.port):
            raise ValueError(f"{text}: an endpoint is HOST:PORT or unix:///PATH")

    def _dial(self) -> HTTPConnection:
        if self.url.scheme == "unix":
            return UnixConnection(self.url.netloc + self.url.path)
        return HTTPSConnection(self.url.netloc, context=self.tls) if self.tls else HTTPConnection(self.url.netloc)

    def post(self, path: str, request: Json, headers: dict[str, str], seconds: float) -> Json:
        connection = self.idle.take() or self._dial()
        connection.timeout = max(seconds, 0.001)
        if connection.sock:
            connection.sock.settimeout(connection.timeout)
        headers = headers | {"grpc-timeout": f"{int(connection.timeout * 1000)}m"}
        try:
            connection.request("POST", f"/v3/{path}", json.dumps(request).encode(), headers)
            response = connection.getresponse()
            answer: Json = json.loads(response.read())
        except (OSError, HTTPException, ValueError) as error:
            connection.close()
            raise Failure(f"{self.text}: {error!r}") from error
        self.idle.give_back(connection)
        if response.status == 200:
            return answer
        # Only a node gives advice. Whatever else has answered knows nothing of the outcome.
        if not isinstance(answer, dict) or "advice" not in answer:
            raise Failure(f"{self.text}: {response.status} {response.reason}")
        raise Failure(f"{answer['message']} ({answer['advice']})", answer["code"])

    def close(self) -> None:
        while connection := self.idle.take():
            connection.close()


@dataclass
class Name:
    """The ring keeps the outcome of the last commit under each lease, and runs none twice."""

    lease: str
    use_until: float
    sequence: int = 0


class Connection:
    def __init__(self, endpoints: Sequence[Endpoint], timeout: float) -> None:
        self.endpoints, self.timeout = endpoints, timeout
        self._names: Pool[Name] = Pool()
        self._current = self._first_that_answers()

    def _first_that_answers(self) -> int:
        failures = []
        for index, endpoint in enumerate(self.endpoints):
            try:
                # A node refuses a read of no key by itself, and unlike etcd with advice.
                endpoint.post("kv/range", {}, {}, self.timeout / len(self.endpoints))
            except Failure as failure:
                if failure.code is None:
                    failures.append(str(failure))
                    continue
            return index
        raise Refused(
            f"no node of torc answers ({'; '.join(failures)}). "
            "A ring with TLS needs certificates, or a gateway with --plain-cert"
        )

    def call(self, path: str, request: Json, deadline: float, name: str | None = None) -> Json:
        """Only a call that has a name may write keys."""
        if time.monotonic() >= deadline:
            raise Refused("the transaction has timed out, and nothing was changed")
        headers = {"torc-request-id": name} if name else {}
        patience, may_have_run = FIRST_PATIENCE, False
        for _ in attempts(deadline):
            index, began = self._current, time.monotonic()
            try:
                return self.endpoints[index].post(path, request, headers, min(patience, deadline - began))
            except Failure as failure:
                last = failure
            may_have_run |= last.may_have_run
            if not last.may_pass:
                break
            self._current = (index + 1) % len(self.endpoints)
            if time.monotonic() - began > patience / 2:
                patience *= 2
        if name and may_have_run:
            raise OutcomeUnknown(f"the commit may or may not happen: {last}") from last
        raise Refused(str(last), None if last.may_pass else last.code) from last

    def commit(self, request: Json, deadline: float) -> Json:
        name = self._names.take()
        if name and time.monotonic() < name.use_until:
            try:
                return self._commit_as(name, request, deadline)
            except Refused as refusal:
                # Somebody may have revoked the lease. Any other cause will show again.
                if refusal.code != FAILED_PRECONDITION:
                    raise
        use_until = time.monotonic() + LEASE_IN_USE
        lease = self.call("lease/grant", {"TTL": LEASE_IN_USE + int(self.timeout) + LEASE_SLACK}, deadline)
        return self._commit_as(Name(lease["ID"], use_until), request, deadline)

    def _commit_as(self, name: Name, request: Json, deadline: float) -> Json:
        name.sequence += 1
        answer = self.call("kv/txn", request, deadline, f"{name.lease}/commit/{name.sequence}")
        self._names.give_back(name)
        return answer
