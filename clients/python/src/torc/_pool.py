"""Connections and leases that wait for their next use."""

import os
import time
from typing import Generic, TypeVar

T = TypeVar("T")

_forks = 0


def _count_fork() -> None:
    global _forks
    _forks += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


def _this_process() -> tuple[int, int]:
    """A descendant can get the id of a dead ancestor, and a fork in C is not counted."""
    return os.getpid(), _forks


class Pool(Generic[T]):
    """Idle things, each for one thread at a time. A forked process must not use its parent's."""

    def __init__(self) -> None:
        self._idle: tuple[tuple[int, int], list[T]] = (_this_process(), [])

    def take(self) -> T | None:
        try:
            return self._own().pop()
        except IndexError:
            return None

    def give_back(self, thing: T) -> None:
        self._own().append(thing)

    def _own(self) -> list[T]:
        if self._idle[0] != _this_process():
            self._idle = (_this_process(), [])
        return self._idle[1]


class Age:
    """By both clocks, since the monotonic one stands still while the machine sleeps, and the other can be set back."""

    def __init__(self) -> None:
        self._monotonic, self._wall = time.monotonic(), time.time()

    def seconds(self) -> float:
        return max(time.monotonic() - self._monotonic, time.time() - self._wall)
