"""Keys, and ranges of them."""

from base64 import b64encode
from typing import NamedTuple

Data = bytes | str

# A key has 1 to 4,096 bytes, so these two enclose all.
FIRST = b"\0"
BEYOND_ALL = b"\xff" * 4097


def as_bytes(data: Data) -> bytes:
    if isinstance(data, str):
        return data.encode()
    if not isinstance(data, bytes):
        raise TypeError(f"a key or a value must be bytes or str, not {type(data).__name__}")
    return data


def in_json(data: bytes) -> str:
    return b64encode(data).decode()


def prefix(start: Data) -> tuple[bytes, bytes]:
    """The bounds of all keys that begin so, as in `tr.range(*torc.prefix("article/"))`."""
    stem = as_bytes(start).rstrip(b"\xff")
    return as_bytes(start), stem[:-1] + bytes([stem[-1] + 1]) if stem else BEYOND_ALL


class Span(NamedTuple):
    """The keys from `start` up to, but without, `end`."""

    start: bytes
    end: bytes

    @classmethod
    def between(cls, start: Data, end: Data) -> "Span":
        return cls(max(as_bytes(start), FIRST), as_bytes(end))

    @classmethod
    def of(cls, key: bytes) -> "Span":
        return cls(key, key + b"\0")

    def is_empty(self) -> bool:
        return self.start >= self.end

    def is_one_key(self) -> bool:
        return self == Span.of(self.start)

    def has(self, key: bytes) -> bool:
        return self.start <= key < self.end

    def covers(self, other: "Span") -> bool:
        return self.start <= other.start and other.end <= self.end

    def overlaps(self, other: "Span") -> bool:
        return max(self.start, other.start) < min(self.end, other.end)

    def split_after(self, key: bytes, reverse: bool) -> tuple["Span", "Span"]:
        """What a reader has seen once it has got to `key`, and what is left."""
        if reverse:
            return Span(key, self.end), Span(self.start, key)
        return Span(self.start, key + b"\0"), Span(key + b"\0", self.end)

    def in_json(self) -> dict[str, str]:
        # A transaction may name far more single keys than ranges.
        if self.is_one_key():
            return {"key": in_json(self.start)}
        return {"key": in_json(self.start), "range_end": in_json(self.end)}
