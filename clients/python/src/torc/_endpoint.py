"""One attempt at a call of torc's JSON API, at one node."""

import json
import os
import socket
import ssl
import time
from collections.abc import Iterator
from contextlib import suppress
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from ._errors import INVALID_ARGUMENT, Failure
from ._pool import Age, Pool

Json = dict[str, Any]
File = str | os.PathLike[str]

# A node closes the connection on a larger request, so that its refusal would look like a lost answer.
LARGEST_BODY = 16 << 20
PIECE = 64 << 10
# Firewalls forget idle connections without telling either side.
LONGEST_IDLE = 60


class Certificates:
    """The files may be replaced at any time. While they are missing or invalid, the last good ones are used."""

    def __init__(self, cacert: File, cert: File, key: File) -> None:
        self._files = [Path(file).absolute() for file in (cacert, cert, key)]
        self._last_good = self._read()

    def context(self) -> ssl.SSLContext:
        with suppress(OSError):
            self._last_good = self._read()
        return self._last_good

    def _read(self) -> ssl.SSLContext:
        cacert, cert, key = self._files
        context = ssl.create_default_context(cafile=cacert)
        context.load_cert_chain(cert, key)
        return context


class UnixConnection(HTTPConnection):
    def __init__(self, path: str) -> None:
        super().__init__("localhost")
        self.path = path

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(self.timeout)
        self.sock.connect(self.path)


def is_open(connection: HTTPConnection) -> bool:
    """An idle connection has nothing to read until its other side ends it."""
    try:
        connection.sock.settimeout(0)
        connection.sock.recv(1)
    except OSError as error:
        return isinstance(error, BlockingIOError | ssl.SSLWantReadError)
    return False


class Endpoint:
    def __init__(self, text: str, tls: Certificates | None) -> None:
        self.text, self.tls = text, tls
        self.url = urlsplit(text if "://" in text else f"{'https' if tls else 'http'}://{text}")
        self.idle: Pool[tuple[HTTPConnection, Age]] = Pool()
        if self.url.scheme not in (["https"] if tls else ["http", "unix"]):
            raise ValueError(f"{text}: an endpoint has https if it has certificates, and otherwise http or unix")
        if self.url.scheme != "unix" and not (self.url.hostname and self.url.port):
            raise ValueError(f"{text}: an endpoint is HOST:PORT or unix:///PATH")

    def _connection(self) -> HTTPConnection:
        while idle := self.idle.take():
            connection, age = idle
            if age.seconds() < LONGEST_IDLE and is_open(connection):
                return connection
            connection.close()
        if self.url.scheme == "unix":
            return UnixConnection(self.url.netloc + self.url.path)
        if self.tls:
            return HTTPSConnection(self.url.netloc, context=self.tls.context())
        return HTTPConnection(self.url.netloc)

    def post(self, path: str, request: Json, headers: dict[str, str], patience: float, deadline: float) -> Json:
        """Gives up after a silence of `patience` seconds, or at the deadline."""
        body = json.dumps(request, separators=(",", ":")).encode()
        if len(body) > LARGEST_BODY:
            raise Failure("the request is too large (a transaction may have 8 MiB)", INVALID_ARGUMENT)

        # A socket's timeout applies to each operation, and not to the whole call.
        def seconds_left() -> float:
            if (seconds := min(patience, deadline - time.monotonic())) <= 0:
                raise TimeoutError("timed out")
            return seconds

        def pieces() -> Iterator[bytes]:
            for start in range(0, len(body), PIECE):
                yield body[start : start + PIECE]
                sock.settimeout(seconds_left())

        connection, was_sent = self._connection(), False
        try:
            connection.timeout = seconds_left()
            if not connection.sock:
                connection.connect()
            sock, was_sent, received = connection.sock, True, bytearray()
            sock.settimeout(seconds := seconds_left())
            limits = {"grpc-timeout": f"{max(int(seconds * 1000), 1)}m", "content-length": str(len(body))}
            connection.request("POST", f"/v3/{path}", pieces(), headers | limits)
            with connection.getresponse() as response:
                while response.length != 0 and (piece := response.read1(PIECE)):
                    received += piece
                    if response.length != 0:
                        sock.settimeout(seconds_left())
            answer: Json = json.loads(received)
        except (OSError, HTTPException, ValueError) as error:
            # Whatever has ended this connection has probably ended the idle ones too.
            connection.close()
            self.close()
            raise Failure(f"{self.text}: {error!r}", was_sent=was_sent) from error
        if connection.sock:
            self.idle.give_back((connection, Age()))
        if response.status == 200:
            return answer
        # Only a node gives advice. Whatever else has answered knows nothing of the outcome.
        if not isinstance(answer, dict) or "advice" not in answer:
            raise Failure(f"{self.text}: {response.status} {response.reason}")
        raise Failure(f"{answer['message']} ({answer['advice']})", answer["code"])

    def close(self) -> None:
        while idle := self.idle.take():
            idle[0].close()
