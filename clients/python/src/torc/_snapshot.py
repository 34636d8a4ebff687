"""Reads at one revision, and the compares that show them to be still true."""

from base64 import b64decode
from collections.abc import Iterable
from threading import Lock

from ._connection import Connection, are_other_rings, ring_of
from ._endpoint import Json
from ._errors import OUT_OF_RANGE, Refused
from ._keys import Span

# Nothing is known of the values before a range's first page. Each further one is sized by the one before.
FIRST_PAGE_ROWS = 64
PAGE_ROWS = 1000
PAGE_BYTES = 4 << 20


class Snapshot:
    def __init__(self, connection: Connection) -> None:
        self.connection, self.ring, self.revision = connection, 0, 0
        # What the call that gave the revision has read. Other keys at that revision may lack acknowledged writes.
        self.current: set[Span] = set()
        self.is_gone = False
        # The revision of each key that was read by itself, or zero if it was absent.
        self._modified: dict[Span, int] = {}
        self._next_page: dict[Span, int] = {}
        self._beginning = Lock()

    def _begin_at(self, answer: Json, current: Iterable[Span]) -> None:
        self.ring, self.revision, self.current = ring_of(answer), int(answer["header"]["revision"]), set(current)

    def page(self, span: Span, limit: int, reverse: bool, deadline: float) -> tuple[dict[bytes, bytes], Span, Span]:
        """The first rows of `span`, the part of it that they fill, and the rest."""
        # Threads may read at once, but only when the first read has given the revision.
        with self._beginning:
            if not self.revision:
                return self._page(span, limit, reverse, deadline)
        return self._page(span, limit, reverse, deadline)

    def _page(self, span: Span, limit: int, reverse: bool, deadline: float) -> tuple[dict[bytes, bytes], Span, Span]:
        limit = min(limit, self._next_page.pop(span, FIRST_PAGE_ROWS))
        order = "DESCEND" if reverse else "ASCEND"
        request = {**span.in_json(), "revision": self.revision, "limit": limit, "sort_order": order}
        try:
            answer = self.connection.call("kv/range", request, deadline)
            if are_other_rings(self.ring, ring_of(answer)):
                raise Refused("another ring has answered, which lacks the revision that was being read", OUT_OF_RANGE)
        except Refused as refusal:
            self.is_gone |= refusal.code == OUT_OF_RANGE
            raise
        if not self.revision:
            self._begin_at(answer, [span])
        found = answer.get("kvs", [])
        if span.is_one_key():
            self._modified[span] = int(found[0]["mod_revision"]) if found else 0
        rows = {b64decode(row["key"]): b64decode(row.get("value", "")) for row in found}
        if not answer.get("more"):
            return rows, span, Span(span.end, span.end)
        filled, rest = span.split_after(next(reversed(rows)), reverse)
        size = sum(len(key) + len(value) for key, value in rows.items())
        self._next_page[rest] = min(max(PAGE_BYTES * len(rows) // size, 1), PAGE_ROWS)
        return rows, filled, rest

    def _unwritten(self, spans: Iterable[Span]) -> list[Json]:
        """For a range, these do not notice deletions."""
        older = {"target": "MOD", "result": "LESS", "mod_revision": self.revision + 1}
        same = {"target": "MOD", "result": "EQUAL"}
        return [
            span.in_json() | (same | {"mod_revision": self._modified[span]} if span in self._modified else older)
            for span in spans
        ]

    def _ranges(self, reads: dict[Span, list[bytes]]) -> dict[Span, list[bytes]]:
        return {span: keys for span, keys in reads.items() if span not in self._modified}

    def compares(self, reads: dict[Span, list[bytes]]) -> list[Json]:
        """They hold if each span still has these keys, unchanged, and no others."""
        exists = {"target": "VERSION", "result": "GREATER", "version": 0}
        rows = [Span.of(key).in_json() | exists for keys in self._ranges(reads).values() for key in keys]
        return self._unwritten(reads) + rows

    def confirm(self, reads: dict[Span, list[bytes]], deadline: float) -> "int | Snapshot":
        """For a function that writes nothing. Gives a revision during its call at which its reads were true.

        Otherwise it gives a snapshot at which the same reads need no check, so that writers cannot starve a reader.
        """
        if all(span in self.current or any(it.covers(span) for it in self.current) for span in reads):
            return self.revision
        ranges = self._ranges(reads)
        counts = [{"request_range": {**span.in_json(), "count_only": True}} for span in ranges]
        # A node reads the keys of all the compares, even if one is false.
        request = {"compare": self._unwritten(reads), "success": counts, "failure": counts}
        answer = self.connection.call("kv/txn", request, deadline)
        found = [int(response["response_range"].get("count", 0)) for response in answer.get("responses", [])]
        later = Snapshot(self.connection)
        later._begin_at(answer, reads)
        is_unchanged = answer.get("succeeded") and found == [len(keys) for keys in ranges.values()]
        return later.revision if is_unchanged and not are_other_rings(self.ring, later.ring) else later
