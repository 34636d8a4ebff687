#!/usr/bin/env python3
"""Records what a machine of a run does, until it is killed: `meter.py PLAN NAME DIR`.

It also measures the floor. A gateway's machine sends datagrams to five random nodes' machines at once, spread over the
sites as replicas are, and such an ideal read is done when three have come back.
"""

import json
import os
import random
import socket
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from plan import Plan, address

ECHO_PORT = 7002
IDEAL_READS_A_SECOND = 30
SAMPLE_SECONDS = 5
METRICS_SECONDS = 30
NAP_SECONDS = 0.01
TICK = os.sysconf("SC_CLK_TCK")


def fields(file: str | Path) -> list[list[str]]:
    return [line.split() for line in Path(file).read_text().splitlines()]


class Meter:
    def __init__(self, plan: Plan, name: str, folder: Path) -> None:
        self.plan, self.name, self.folder = plan, name, folder
        self.stalled = 0.0
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address(name), ECHO_PORT))

    def write(self, file: str, line: object) -> None:
        with (self.folder / "records" / file).open("a") as out:
            print(json.dumps(line, separators=(",", ":")), file=out)

    def process(self) -> Path:
        return Path("/proc", (self.folder / "0.pid").read_text().strip())

    def sample(self) -> dict[str, float]:
        """Totals since the machine or the process began, with times in seconds."""
        user, nice, system, idle, iowait, irq, softirq, steal = (int(it) / TICK for it in fields("/proc/stat")[0][1:9])
        device = self.folder.stat().st_dev
        disk = [int(it) for it in fields(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")[0]]
        route = next(it[0] for it in fields("/proc/net/route")[1:] + [["lo", "0", *"0" * 6]] if self.leads_here(it))
        link = next(it for it in fields("/proc/net/dev") if it[0] == f"{route}:")
        tcp = dict(zip(*(it for it in fields("/proc/net/snmp") if it[0] == "Tcp:"), strict=True))
        sample = {
            "time": time.time(),
            "machine_busy": user + nice + system + irq + softirq,
            "machine_idle": idle + iowait,
            "stolen": steal,
            "stalled": self.stalled,
            "disk_reads": disk[0],
            "disk_writes": disk[4],
            "disk_flushes": disk[15],
            "disk_bytes_read": disk[2] * 512,
            "disk_bytes_written": disk[6] * 512,
            "disk_busy": disk[9] / 1000,
            "bytes_in": int(link[1]),
            "packets_in": int(link[2]),
            "bytes_out": int(link[9]),
            "packets_out": int(link[10]),
            "resent": int(tcp["RetransSegs"]),
        }
        with suppress(OSError):
            stat = (self.process() / "stat").read_text().rsplit(")", 1)[1].split()
            sample |= {"torc_user": int(stat[11]) / TICK, "torc_system": int(stat[12]) / TICK}
            sample |= {"major_faults": int(stat[9]), "resident": int(stat[21]) * os.sysconf("SC_PAGE_SIZE")}
        return {name: round(value, 2) for name, value in sample.items()}

    def leads_here(self, route: list[str]) -> bool:
        own = int.from_bytes(socket.inet_aton(address(self.name)), "little")
        return route[0] == "lo" or int(route[7], 16) != 0 and own & int(route[7], 16) == int(route[1], 16)

    def metrics(self) -> dict[str, float]:
        """The node's own, and how long its threads have run and waited for a core."""
        metrics: Counter[str] = Counter()
        with suppress(OSError):
            for thread in (self.process() / "task").iterdir():
                name = (thread / "comm").read_text().strip().rstrip("-0123456789")
                ran, waited, _ = fields(thread / "schedstat")[0]
                metrics.update({f"ran_ms:{name}": int(ran) // 10**6, f"waited_ms:{name}": int(waited) // 10**6})
        values: dict[str, float] = {"time": round(time.time(), 1), **metrics}
        with suppress(OSError):
            lines = self.plan.call(self.name, "metrics").decode().splitlines()
            pairs = (line.rsplit(" ", 1) for line in lines if line[0] != "#" and "_bucket{" not in line)
            values |= {name.replace('"', ""): round(float(value), 3) for name, value in pairs if float(value)}
        return values

    def record(self, file: str, seconds: int, measure: Callable[[], object]) -> None:
        while True:
            time.sleep(seconds - time.time() % seconds)
            self.write(file, measure())

    def count_stalls(self) -> None:
        while True:
            before = time.monotonic()
            time.sleep(NAP_SECONDS)
            if (late := time.monotonic() - before - NAP_SECONDS) > NAP_SECONDS:
                self.stalled += late

    def echo(self) -> None:
        while True:
            self.socket.sendto(*self.socket.recvfrom(64))

    def send_ideal_reads(self) -> None:
        sites = [[address(name) for name in names] for names in self.plan.nodes.values()]
        while True:
            time.sleep(random.expovariate(IDEAL_READS_A_SECOND))
            random.shuffle(sites)
            seats = Counter(seat % len(sites) for seat in range(5))
            datagram = repr(time.time()).encode()
            self.replies[datagram] = []
            for site, count in seats.items():
                for ip in random.sample(sites[site], count):
                    self.socket.sendto(datagram, (ip, ECHO_PORT))

    def hear_ideal_reads(self) -> None:
        while True:
            datagram = self.socket.recv(64)
            self.replies.get(datagram, []).append(time.time() - float(datagram))

    def ideal_reads(self) -> list[tuple[int, int]]:
        """The second and the milliseconds of those that are over. One without a majority counts as a second."""
        over = [datagram for datagram in list(self.replies) if float(datagram) < time.time() - 1]
        return [(int(float(it)), round(1000 * [*self.replies.pop(it), 1, 1, 1][2])) for it in over]

    def run(self) -> None:
        self.replies: dict[bytes, list[float]] = {}
        jobs: list[Callable[[], None]] = [
            self.count_stalls,
            lambda: self.record("metrics", METRICS_SECONDS, self.metrics),
        ]
        if self.name in self.plan.all_nodes:
            jobs.append(self.echo)
        else:
            jobs += [self.send_ideal_reads, self.hear_ideal_reads]
            jobs.append(lambda: self.record("floor", SAMPLE_SECONDS, self.ideal_reads))
        for job in jobs:
            threading.Thread(target=job, daemon=True).start()
        self.record("samples", SAMPLE_SECONDS, self.sample)


if __name__ == "__main__":
    Meter(Plan.read(Path(sys.argv[1])), sys.argv[2], Path(sys.argv[3])).run()
