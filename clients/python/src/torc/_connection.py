"""Calls that are repeated, at one endpoint after another, until they are answered."""

import random
import secrets
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from queue import SimpleQueue
from threading import Thread

from ._endpoint import Endpoint, Json
from ._errors import FAILED_PRECONDITION, Failure, OutcomeUnknown, Refused
from ._keys import FIRST, in_json
from ._pool import Age, Pool

# After a silence of this many seconds a call is made again, with twice the time.
FIRST_PATIENCE = 5.0
# How many other endpoints are asked at once whether they serve, after one has been silent.
PROBES = 8
# A lease is not renewed. It names new commits for this many seconds, and then lasts long enough for the last of them.
LEASE_IN_USE = 300
LEASE_SLACK = 60


def attempts(deadline: float) -> Iterator[None]:
    """Yields at once, and then after ever longer pauses until the deadline."""
    longest_pause = 0.01
    yield
    while (pause := random.uniform(0, longest_pause)) < deadline - time.monotonic():
        time.sleep(pause)
        longest_pause = min(2 * longest_pause, 1.0)
        yield


def ring_of(answer: Json) -> int:
    """Revisions and leases mean something only to the ring that gave them out. Zero if the node has not said."""
    return int(answer["header"].get("cluster_id", 0))


def are_other_rings(one: int, other: int) -> bool:
    return one != other and 0 not in (one, other)


@dataclass
class Name:
    """The ring keeps the outcome of the last commit under each lease, and runs none twice."""

    lease: str
    ring: int
    age: Age
    sequence: int = 0


class Connection:
    def __init__(self, endpoints: Sequence[Endpoint], timeout: float) -> None:
        self.endpoints, self.timeout = endpoints, timeout
        self._first_patience = min(FIRST_PATIENCE, timeout / min(len(endpoints), 2))
        self._names: Pool[Name] = Pool()
        self._probing_until = 0.0
        self._current = self._first_that_answers()

    def _first_that_answers(self) -> int:
        failures, patience = [], self.timeout / len(self.endpoints)
        for index, endpoint in enumerate(self.endpoints):
            try:
                # A node refuses a read of no key by itself, and unlike etcd with advice.
                endpoint.post("kv/range", {}, {}, patience, time.monotonic() + patience)
            except Failure as failure:
                if failure.code is None:
                    failures.append(str(failure))
                    continue
            return index
        raise Refused(
            f"no node of torc answers ({'; '.join(failures)}). "
            "A ring with TLS needs certificates, or a gateway with --plain-cert"
        )

    def _leave_silent(self, silent: int, shared: int, deadline: float) -> None:
        """Turns all calls from `shared` to an endpoint that serves. A silent site has too many to try in turn."""
        # One thread asks for all. A lock would stay held in a forked child.
        if time.monotonic() < self._probing_until:
            while self._current == shared and time.monotonic() < min(self._probing_until, deadline):
                time.sleep(0.01)
            return
        others = [index for index in range(len(self.endpoints)) if index != silent]
        if self._current != shared or len(others) < 2:
            return
        verdicts: SimpleQueue[int | None] = SimpleQueue()
        until = self._probing_until = time.monotonic() + min(self._first_patience, (deadline - time.monotonic()) / 2)

        def probe(index: int) -> None:
            verdict = None
            try:
                self.endpoints[index].post("kv/range", {"key": in_json(FIRST)}, {}, self._first_patience, until)
                verdict = index
            except Failure as failure:
                verdict = None if failure.may_pass else index
            finally:
                verdicts.put(verdict)

        probed = random.sample(others, min(len(others), PROBES))
        for index in probed:
            Thread(target=probe, args=[index], daemon=True).start()
        for _ in probed:
            if (serving := verdicts.get()) is not None:
                self._current = serving
                break
        self._probing_until = 0.0

    def call(self, path: str, request: Json, deadline: float, name: str | None = None) -> Json:
        """Only a call that has a name may write keys. A page may be asked for with a lower limit."""
        if time.monotonic() >= deadline:
            raise Refused("the transaction has timed out, and nothing was changed")
        headers = {"torc-request-id": name} if name else {}
        patience, may_have_run = self._first_patience, False
        index = shared = self._current
        for _ in attempts(deadline):
            began = time.monotonic()
            try:
                answer = self.endpoints[index].post(path, request, headers, patience, deadline)
            except Failure as failure:
                last = failure
            else:
                # Other calls follow only to an endpoint that has answered, since a failure may be that of one range.
                if index != shared:
                    self._current = index
                return answer
            may_have_run |= last.may_have_run
            if not last.may_pass:
                break
            if time.monotonic() - began > patience / 2:
                patience *= 2
                if "limit" in request:
                    request = request | {"limit": max(request["limit"] // 8, 1)}
                self._leave_silent(index, shared, deadline)
            index = (index + 1) % len(self.endpoints) if self._current == shared else self._current
            shared = self._current
        if name and may_have_run:
            raise OutcomeUnknown(f"the commit may or may not happen: {last}") from last
        raise Refused(str(last), None if last.may_pass else last.code) from last

    def commit(self, request: Json, ring: int, deadline: float) -> Json | None:
        """Commits nowhere but in that ring, since no other has the lease. Gives None if another has taken its place."""
        name = self._names.take()
        if name and name.age.seconds() < LEASE_IN_USE and not are_other_rings(name.ring, ring):
            try:
                return self._commit_as(name, request, deadline)
            except Refused as refusal:
                # Somebody may have revoked the lease. Any other cause will show again.
                if refusal.code != FAILED_PRECONDITION:
                    raise
        age = Age()
        lease = self.call("lease/grant", {"TTL": LEASE_IN_USE + int(self.timeout) + LEASE_SLACK}, deadline)
        name = Name(lease["ID"], ring_of(lease), age)
        if are_other_rings(name.ring, ring):
            self._names.give_back(name)
            return None
        return self._commit_as(name, request, deadline)

    def _commit_as(self, name: Name, request: Json, deadline: float) -> Json:
        # A copy of this process that nothing has noticed must not have its commit taken for a repeat of ours.
        name.sequence += 1 + secrets.randbits(36)
        answer = self.call("kv/txn", request, deadline, f"{name.lease}/commit/{name.sequence}")
        self._names.give_back(name)
        return answer
