"""Reads at one revision, and the compares that show them to be still true."""

from base64 import b64decode
from collections.abc import Iterable

from ._connection import OUT_OF_RANGE, Connection, Json, Refused
from ._keys import Span

PAGE_ROWS = 1000


class Snapshot:
    def __init__(self, connection: Connection, revision: int = 0, current: Iterable[Span] = ()) -> None:
        self.connection, self.revision = connection, revision
        # What the call that gave the revision has read. Other keys at that revision may lack acknowledged writes.
        self.current = set(current)
        self.is_gone = False

    def page(self, span: Span, limit: int, reverse: bool, deadline: float) -> tuple[dict[bytes, bytes], Span, Span]:
        """The first rows of `span`, the part of it that they fill, and the rest."""
        order = "DESCEND" if reverse else "ASCEND"
        request = {**span.in_json(), "revision": self.revision, "limit": min(limit, PAGE_ROWS), "sort_order": order}
        try:
            answer = self.connection.call("kv/range", request, deadline)
        except Refused as refusal:
            self.is_gone |= refusal.code == OUT_OF_RANGE
            raise
        if not self.revision:
            self.revision, self.current = int(answer["header"]["revision"]), {span}
        rows = {b64decode(row["key"]): b64decode(row.get("value", "")) for row in answer.get("kvs", [])}
        if answer.get("more"):
            return rows, *span.split_after(next(reversed(rows)), reverse)
        return rows, span, Span(span.end, span.end)

    def _nothing_written_in(self, spans: Iterable[Span]) -> list[Json]:
        """These do not notice deletions."""
        compare = {"target": "MOD", "result": "LESS", "mod_revision": self.revision + 1}
        return [span.in_json() | compare for span in spans]

    def compares(self, reads: dict[Span, list[bytes]]) -> list[Json]:
        """They hold if each span still has these keys, unchanged, and no others."""
        exists = {"target": "VERSION", "result": "GREATER", "version": 0}
        rows = [Span.of(key).in_json() | exists for keys in reads.values() for key in keys]
        return self._nothing_written_in(reads) + rows

    def confirm(self, reads: dict[Span, list[bytes]], deadline: float) -> "int | Snapshot":
        """For a function that writes nothing. Gives a revision during its call at which its reads were true.

        Otherwise it gives a snapshot at which the same reads need no check, so that writers cannot starve a reader.
        """
        if all(span in self.current or any(it.covers(span) for it in self.current) for span in reads):
            return self.revision
        counts = [{"request_range": {**span.in_json(), "count_only": True}} for span in reads]
        request = {"compare": self._nothing_written_in(reads), "success": counts, "failure": counts}
        answer = self.connection.call("kv/txn", request, deadline)
        found = [int(response["response_range"].get("count", 0)) for response in answer["responses"]]
        revision = int(answer["header"]["revision"])
        if answer.get("succeeded") and found == [len(keys) for keys in reads.values()]:
            return revision
        return Snapshot(self.connection, revision, reads)
