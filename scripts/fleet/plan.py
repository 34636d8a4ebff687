"""The plan of a run on separate machines, of which each machine reads the same copy."""

import json
import random
import socket
import ssl
import tomllib
import urllib.request
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

CLIENT_PORT = 7000
PEER_PORT = 7001


@dataclass(frozen=True)
class Plan:
    folder: Path
    # Host names by site. A gateway's machine also runs a generator.
    nodes: dict[str, list[str]]
    gateways: dict[str, list[str]]
    articles: int
    seed: int
    rate: int
    seconds: int
    revisions: int = 62
    warm_up: int = 30
    audit_percent: int = 1
    churn_percent: float = 10
    suspect_rate: float = 0.005
    # A node gets so much memory, its file cache included, and one core. 0 lifts both limits.
    memory_mib: int = 2048
    node_flags: list[str] = field(default_factory=list)
    load_flags: list[str] = field(default_factory=list)
    traffic_flags: list[str] = field(default_factory=list)

    @staticmethod
    def read(file: Path) -> "Plan":
        return Plan(folder=file.resolve().parent, **tomllib.loads(file.read_text()))

    @property
    def all_nodes(self) -> list[str]:
        return [name for names in self.nodes.values() for name in names]

    @property
    def all_gateways(self) -> list[str]:
        return [name for names in self.gateways.values() for name in names]

    @property
    def seeds(self) -> list[str]:
        """The first is the founder."""
        return [names[0] for names in self.nodes.values()]

    def site_of(self, name: str) -> str:
        return next(site for site in self.nodes if name in self.nodes[site] + self.gateways.get(site, []))

    def invitation(self, name: str) -> Path:
        return self.folder / "certificates" / f"{name}.invitation"

    @property
    def credentials(self) -> dict[str, str]:
        files = {"TORC_CACERT": "ca.crt", "TORC_CERT": "operator.crt", "TORC_KEY": "operator.key"}
        return {variable: str(self.folder / "certificates" / file) for variable, file in files.items()}

    def deaths(self) -> dict[str, float]:
        """When each victim dies, in seconds of the day. The first goes after a quarter of it at the latest."""
        if not self.churn_percent:
            return {}
        gap = 3600 / (len(self.all_nodes) * self.churn_percent / 100)
        first = min(gap / 2, self.seconds / 4)
        victims = random.Random(self.seed).sample(self.all_nodes, len(self.all_nodes))
        return {name: at for turn, name in enumerate(victims) if (at := first + turn * gap) < self.seconds}

    def call(self, name: str, path: str, body: dict[str, Any] | None = None) -> bytes:
        """Asks the client port of that machine."""
        context = ssl.create_default_context(cafile=self.credentials["TORC_CACERT"])
        context.load_cert_chain(self.credentials["TORC_CERT"], self.credentials["TORC_KEY"])
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        data = None if body is None else json.dumps(body).encode()
        with opener.open(f"https://{endpoint(name)}/{path}", data, timeout=15) as answer:
            return bytes(answer.read())


def address(name: str) -> str:
    return socket.gethostbyname(name)


def endpoint(name: str) -> str:
    return f"{address(name)}:{CLIENT_PORT}"
