"""Runs functions as transactions."""

import functools
import inspect
import sys
import time
from collections.abc import Callable, Iterator
from typing import Concatenate, ParamSpec, TypeVar

from ._connection import Connection, attempts
from ._endpoint import Certificates, Endpoint, File
from ._errors import Refused
from ._keys import Data, Span
from ._snapshot import Snapshot
from ._transaction import Transaction

P = ParamSpec("P")
T = TypeVar("T")

LONGEST_TIMEOUT = 24 * 3600


class Database:
    """A ring. Threads and forked processes may share it."""

    def __init__(
        self,
        *endpoints: str,
        timeout: float = 30,
        cacert: File | None = None,
        cert: File | None = None,
        key: File | None = None,
    ) -> None:
        """Fails unless one of the endpoints answers. Each is `HOST:PORT` or `unix:///PATH`.

        `timeout` is the seconds that one transaction may take, with all its repeats.
        """
        if not 0 < timeout <= LONGEST_TIMEOUT:
            raise ValueError("the timeout must be above 0 seconds, and at most a day")
        tls = None
        if cacert and cert and key:
            tls = Certificates(cacert, cert, key)
        elif cacert or cert or key:
            raise ValueError("give cacert, cert and key together")
        self._connection = Connection([Endpoint(text, tls) for text in endpoints or ["127.0.0.1:2379"]], timeout)

    def transact(self, function: Callable[Concatenate[Transaction, P], T], /, *args: P.args, **kwargs: P.kwargs) -> T:
        """Runs the function until it meets no conflict, and commits the writes of that run exactly once."""
        return self.transact_with_revision(function, *args, **kwargs)[0]

    def transact_with_revision(
        self, function: Callable[Concatenate[Transaction, P], T], /, *args: P.args, **kwargs: P.kwargs
    ) -> tuple[T, int]:
        """Also gives the revision at which it took effect, or 0 if it has neither read nor written."""
        deadline, snapshot = self._deadline(), Snapshot(self._connection)
        for _ in attempts(deadline):
            transaction = Transaction(snapshot, deadline)
            try:
                result = function(transaction, *args, **kwargs)
                if inspect.iscoroutine(result) or inspect.isgenerator(result):
                    raise TypeError("a transaction's function cannot be async, or give a generator")
            except Exception:
                # It may have failed only because it has read something stale.
                if isinstance(ending := transaction._end(keeps_writes=False), int):
                    raise
            else:
                if isinstance(ending := transaction._end(keeps_writes=True), int):
                    return result, ending
            snapshot = ending
        raise Refused("the transaction met conflicts until its timeout, and nothing was changed")

    def scan(self, start: Data, end: Data, *, reverse: bool = False) -> Iterator[tuple[bytes, bytes]]:
        """The keys and values of a range of any size as of one instant, fetched page by page."""
        rest, snapshot = Span.between(start, end), Snapshot(self._connection)
        while not rest.is_empty():
            rows, _, rest = snapshot.page(rest, sys.maxsize, reverse, self._deadline())
            yield from rows.items()

    def close(self) -> None:
        """Closes the idle connections."""
        for endpoint in self._connection.endpoints:
            endpoint.close()

    def _deadline(self) -> float:
        return time.monotonic() + self._connection.timeout


def transactional(
    function: Callable[Concatenate[Transaction, P], T],
) -> Callable[Concatenate[Database | Transaction, P], T]:
    """Called with a database, the function is a transaction. Called with a transaction, it is a part of that."""

    @functools.wraps(function)
    def run(within: Database | Transaction, /, *args: P.args, **kwargs: P.kwargs) -> T:
        if isinstance(within, Transaction):
            return function(within, *args, **kwargs)
        return within.transact(function, *args, **kwargs)

    return run
