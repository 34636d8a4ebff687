"""What a function reads and writes in one attempt."""

import sys
from base64 import b64decode
from dataclasses import dataclass
from threading import Lock

from ._endpoint import Json
from ._keys import Data, Span, as_bytes, in_json, prefix
from ._snapshot import Snapshot


@dataclass
class Atomic:
    name: bytes
    key: bytes
    operand: bytes
    entry: "Numbered | None" = None

    def absorbs(self, later: "Atomic") -> bool:
        """The answer has the whole value for each operation, so many on one key would make it too large."""
        if self.name == later.name == b"append":
            self.operand += later.operand
            return True
        if self.name == later.name == b"add":
            amounts = [int(self.operand), int(later.operand)]
            if all(abs(amount) < 1 << 63 for amount in [*amounts, sum(amounts)]):
                self.operand = b"%d" % sum(amounts)
                return True
        return False

    def in_json(self) -> Json:
        put = {"key": in_json(self.key), "value": in_json(self.operand), "lease": int.from_bytes(self.name)}
        return {"request_put": put | {"ignore_lease": True}}


class Numbered:
    """The entry that `Transaction.next` adds."""

    _key: bytes | None = None

    @property
    def key(self) -> bytes:
        if self._key is None:
            raise ValueError("an entry has no key until its transaction has been committed")
        return self._key


class Transaction:
    """Its reads see one snapshot and its own writes. Its writes stay here until the function has returned."""

    def __init__(self, snapshot: Snapshot, deadline: float) -> None:
        self._snapshot, self._deadline = snapshot, deadline
        self._is_over = False
        # The function's threads may share it. This guards its writes.
        self._lock = Lock()
        # The stored keys that each span had.
        self._reads: dict[Span, list[bytes]] = {}
        # They take effect in the order of these three. None deletes a key.
        self._deleted: list[Span] = []
        self._writes: dict[bytes, bytes | None] = {}
        self._atomics: list[Atomic] = []
        # What the atomic operations change is known only after the commit: these keys, and the entries of these feeds.
        self._last_atomic: dict[bytes, Atomic] = {}
        self._feeds: set[Span] = set()

    def get(self, key: Data) -> bytes | None:
        rows = self._read(Span.of(as_bytes(key)), 1, False)
        return rows[0][1] if rows else None

    def range(
        self, start: Data, end: Data, *, limit: int | None = None, reverse: bool = False
    ) -> list[tuple[bytes, bytes]]:
        """The keys and values from `start` up to, but without, `end`. With `reverse`, the last come first."""
        if limit is not None and limit < 0:
            raise ValueError("a limit cannot be negative")
        return self._read(Span.between(start, end), sys.maxsize if limit is None else limit, reverse)

    def put(self, key: Data, value: Data) -> None:
        with self._lock:
            self._writes[self._use(Span.of(as_bytes(key))).start] = as_bytes(value)

    def delete(self, key: Data) -> None:
        with self._lock:
            self._writes[self._use(Span.of(as_bytes(key))).start] = None

    def delete_range(self, start: Data, end: Data) -> None:
        with self._lock:
            span = self._use(Span.between(start, end))
            self._writes = {key: value for key, value in self._writes.items() if not span.has(key)}
            self._deleted.append(span)

    def add(self, key: Data, amount: int) -> None:
        """Adds to a decimal number, without reading it and so without conflicts. An absent key counts as 0."""
        self._atomic(b"add", as_bytes(key), f"{amount:d}".encode())

    def append(self, key: Data, tail: Data) -> None:
        """Appends to a value, up to 64 KiB in all, without reading it."""
        self._atomic(b"append", as_bytes(key), as_bytes(tail))

    def next(self, feed: Data, value: Data) -> Numbered:
        """Adds one to the counter `feed`, and puts the value at `FEED/NUMBER`. Numbers rise in the order of commits."""
        entry = Numbered()
        self._atomic(b"next", as_bytes(feed), as_bytes(value), entry)
        return entry

    def _atomic(self, name: bytes, key: bytes, operand: bytes, entry: Numbered | None = None) -> None:
        with self._lock:
            self._check_is_open()
            atomic, last = Atomic(name, key, operand, entry), self._last_atomic.get(key)
            if not (last and last.absorbs(atomic)):
                self._atomics.append(atomic)
                self._last_atomic[key] = atomic
            if entry:
                self._feeds.add(Span(*prefix(key + b"/")))

    def _check_is_open(self) -> None:
        if self._is_over:
            raise ValueError("a transaction cannot be used after its function has returned")

    def _use(self, span: Span) -> Span:
        self._check_is_open()
        keys = self._last_atomic
        has_changed_key = span.start in keys if span.is_one_key() else any(map(span.has, keys))
        if has_changed_key or any(map(span.overlaps, self._feeds)):
            raise ValueError("a transaction cannot read, put or delete what its add, append or next has changed")
        return span

    def _read(self, span: Span, limit: int, reverse: bool) -> list[tuple[bytes, bytes]]:
        with self._lock:
            rest, size = self._use(span), limit
        rows: list[tuple[bytes, bytes]] = []
        stored: list[bytes] = []
        while not rest.is_empty() and len(rows) < limit:
            page, filled, rest = self._snapshot.page(rest, size, reverse, self._deadline)
            stored += page
            with self._lock:
                rows += sorted(self._with_own_writes(page, filled), reverse=reverse)
            # Its own deletions may hide many rows.
            size *= 2
        if span.is_empty() or limit == 0:
            return []
        if len(rows) >= limit:
            # What lies beyond the last row causes no conflict.
            span, _ = span.split_after(rows[limit - 1][0], reverse)
        with self._lock:
            # A thread that has outlived the function gets nothing that the commit has not checked.
            self._check_is_open()
            self._reads[span] = [key for key in stored if span.has(key)]
        return rows[:limit]

    def _with_own_writes(self, page: dict[bytes, bytes], span: Span) -> list[tuple[bytes, bytes]]:
        rows: dict[bytes, bytes | None] = {
            key: value for key, value in page.items() if not any(deleted.has(key) for deleted in self._deleted)
        }
        written = self._writes.keys() & {span.start} if span.is_one_key() else filter(span.has, self._writes)
        rows |= {key: self._writes[key] for key in written}
        return [(key, value) for key, value in rows.items() if value is not None]

    def _operations(self) -> list[Json]:
        puts = {key: value for key, value in self._writes.items() if value is not None}
        spans = [Span.of(key) for key in self._writes if key not in puts]
        # A request may not both delete and put a key.
        for rest in self._deleted:
            for key in sorted(filter(rest.has, puts)):
                spans.append(Span(rest.start, key))
                rest = Span(key + b"\0", rest.end)
            spans.append(rest)
        return [
            *({"request_delete_range": span.in_json()} for span in spans if not span.is_empty()),
            *({"request_put": {"key": in_json(key), "value": in_json(value)}} for key, value in puts.items()),
            *(atomic.in_json() for atomic in self._atomics),
        ]

    def _end(self, keeps_writes: bool) -> int | Snapshot:
        """Commits, or checks the reads. Gives the revision, or after a conflict the snapshot for the next attempt."""
        with self._lock:
            self._is_over = True
        snapshot, connection = self._snapshot, self._snapshot.connection
        if snapshot.is_gone:
            return Snapshot(connection)
        operations = self._operations() if keeps_writes else []
        if not operations:
            return snapshot.confirm(self._reads, self._deadline)
        request = {"compare": snapshot.compares(self._reads), "success": operations}
        answer = connection.commit(request, snapshot.ring, self._deadline)
        if not answer or not answer.get("succeeded"):
            return Snapshot(connection)
        for atomic, response in zip(reversed(self._atomics), reversed(answer["responses"]), strict=False):
            if atomic.entry:
                atomic.entry._key = b64decode(response["response_put"]["prev_kv"]["key"])
        return int(answer["header"]["revision"])
