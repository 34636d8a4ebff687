#!/usr/bin/env python3
"""Plays one machine's part in a run of Tallgrass on separate machines, from the founding to the audit.

Run `certify` once, copy the plan's folder to every machine, and run `start load day` on all of them. They wait for one
another through keys in the ring. Each keeps what it has measured in DIR/records, for account.py. TORC names the binary.
"""

import argparse
import base64
import json
import os
import random
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from plan import PEER_PORT, Plan, address, endpoint

HERE = Path(__file__).resolve().parent
TORC = os.environ.get("TORC", "torc")
# A short period, since a node that has used its core's worth stands still for the rest of it.
CORE_PERIOD_MICROSECONDS = 10_000
POLL_SECONDS = 3
# Every machine must have read the time of the start before it has come.
NOTICE_SECONDS = 15
# A share that has failed so often at its own node goes on through the others of its site.
TRIES_AT_HOME = 1
TRIES = 5


def certify(plan: Plan) -> None:
    folder = plan.folder / "certificates"
    folder.mkdir()
    authority = [TORC, "authority", f"--dir={folder}/authority"]
    join = ",".join(f"{name}:{PEER_PORT}" for name in plan.seeds)
    commands = [["create"], ["certify", "operator", "--role=admin", f"--out={folder}"]]
    for site, names in [*plan.nodes.items(), *plan.gateways.items()]:
        commands.append(["invite", *names, f"--site={site}", f"--join={join}", f"--out={folder}"])
    for command in commands:
        subprocess.run(authority + command, check=True, stdout=subprocess.DEVNULL)


def encoded(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


def join_group(controller: str, limits: dict[str, int]) -> None:
    group = Path("/sys/fs/cgroup", controller, "torc-fleet")
    group.mkdir(exist_ok=True)
    for name, limit in limits.items():
        (group / f"{controller}.{name}").write_text(str(limit))
    (group / "cgroup.procs").write_text(str(os.getpid()))


class Machine:
    def __init__(self, plan_file: Path, name: str, folder: Path, label: str) -> None:
        self.plan_file, self.plan = plan_file, Plan.read(plan_file)
        self.name, self.folder, self.label = name, folder.resolve(), label
        self.is_node = name in self.plan.all_nodes
        self.neighbours = self.plan.nodes[self.plan.site_of(name)]
        self.records = self.folder / "records"
        self.records.mkdir(parents=True, exist_ok=True)
        os.environ.update(self.plan.credentials)

    def note(self, event: str) -> None:
        with (self.records / "events").open("a") as file:
            print(f"{time.time():.1f} {event}", file=file)

    def start(self) -> None:
        meter = [sys.executable, str(HERE / "meter.py"), str(self.plan_file), self.name, str(self.folder)]
        self.detach("meter", meter)
        self.launch()
        self.note("started")

    def launch(self) -> None:
        ip = address(self.name)
        flags = [f"--invitation={self.plan.invitation(self.name)}", f"--host={self.name}"]
        flags.append(f"--suspect-rate={self.plan.suspect_rate}")
        if not self.is_node:
            ports = [f"--listen={ip}:{PEER_PORT}", f"--client={endpoint(self.name)}"]
            return self.detach("0", [TORC, "gateway", *ports, *flags])
        if self.name == self.plan.seeds[0] and not (self.folder / "settings").exists():
            self.as_donor("found", ip, *flags)
        self.as_donor("start", ip, "1", *flags, *self.plan.node_flags)

    def detach(self, name: str, command: list[str]) -> None:
        with (self.folder / f"{name}.log").open("a") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        (self.folder / f"{name}.pid").write_text(f"{process.pid}\n")

    def as_donor(self, *arguments: str) -> None:
        def confine() -> None:
            join_group("memory", {"limit_in_bytes": self.plan.memory_mib << 20})
            # One core's time on any core. A node that is pinned waits behind the machine's other work.
            join_group("cpu", dict.fromkeys(["cfs_period_us", "cfs_quota_us"], CORE_PERIOD_MICROSECONDS))

        command = [str(HERE / "machine"), str(self.folder), *arguments]
        subprocess.run(command, check=True, preexec_fn=confine if self.plan.memory_mib else None)

    def ask(self, path: str, body: dict[str, Any], is_enough: Callable[[Any], Any] = bool) -> Any:
        while True:
            try:
                answer = json.loads(self.plan.call(random.choice(self.neighbours), f"v3/kv/{path}", body))
                if is_enough(answer):
                    return answer
            except OSError as error:
                print(f"{path}: {error}", file=sys.stderr)
            time.sleep(POLL_SECONDS)

    def tell(self, key: str, value: str = "") -> None:
        self.ask("put", {"key": encoded(f"fleet/{key}"), "value": encoded(value)})

    def await_all(self, step: str, count: int) -> None:
        keys = {"key": encoded(f"fleet/{step}/"), "range_end": encoded(f"fleet/{step}0"), "count_only": True}
        self.ask("range", keys, lambda answer: int(answer.get("count", 0)) >= count)

    def await_value(self, key: str) -> str:
        answer = self.ask("range", {"key": encoded(f"fleet/{key}")}, lambda answer: answer.get("kvs"))
        return base64.b64decode(answer["kvs"][0]["value"]).decode()

    def meet(self, step: str, names: list[str]) -> None:
        """Only the first counts the others, since hundreds who poll a range would be a load of their own."""
        self.tell(f"{step}/{self.name}")
        if self.name == names[0]:
            self.await_all(step, len(names))
            self.tell(step, str(int(time.time()) + NOTICE_SECONDS))

    def bench(self, sharers: list[str], *flags: str) -> list[str]:
        plan = self.plan
        data = [f"--articles={plan.articles}", f"--revisions={plan.revisions}", f"--seed={plan.seed}"]
        share = f"--share={sharers.index(self.name) + 1}/{len(sharers)}"
        return [TORC, "bench", "--data-set=site", *data, share, *flags]

    def load(self) -> None:
        if not self.is_node:
            return
        self.meet("up", self.plan.all_nodes)
        time.sleep(max(0, int(self.await_value("up")) - time.time()))
        self.note("load begins")
        for attempt in range(TRIES):
            names = [self.name] if attempt < TRIES_AT_HOME else random.sample(self.neighbours, 2)
            flags = ["--phases=load", f"--endpoints={','.join(map(endpoint, names))}", *self.plan.load_flags]
            with (self.records / "load.log").open("a") as log:
                if subprocess.call(self.bench(self.plan.all_nodes, *flags), stdout=log, stderr=log) == 0:
                    self.note("load ends")
                    return self.tell(f"loaded/{self.name}")
            self.note("load fails")
        sys.exit("the load has failed")

    def day(self) -> None:
        if self.is_node:
            self.suffer_churn()
        else:
            self.offer_traffic()

    def suffer_churn(self) -> None:
        if (second := self.plan.deaths().get(self.name)) is not None:
            start = int(self.await_value(f"{self.label}/ready")) + self.plan.warm_up
            time.sleep(max(0, start + second - time.time()))
            self.note("killed")
            self.as_donor("replace", "0")

    def offer_traffic(self) -> None:
        plan, report = self.plan, self.records / self.label
        self.await_all("loaded", len(plan.all_nodes))
        flags = ["--phases=traffic,audit", "--await-start", f"--endpoints={endpoint(self.name)}"]
        flags += [f"--audit-percent={plan.audit_percent}", "--bulk-requests=128"]
        flags += [f"--rate={plan.rate}", f"--warm-up={plan.warm_up}", f"--duration={plan.seconds}"]
        flags += [f"--{kind}={report}.{kind}" for kind in ["json", "csv", "misses"]]
        command = self.bench(plan.all_gateways, *flags, *plan.traffic_flags)
        with report.with_suffix(".log").open("w") as log:
            bench = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True)
            if not bench.stdout or bench.stdout.readline() != "ready\n":
                sys.exit("the generator has failed")
            self.meet(f"{self.label}/ready", plan.all_gateways)
            log.write(bench.communicate(f"{self.await_value(f'{self.label}/ready')}\n")[0])
        self.note(f"{self.label} ends with code {bench.returncode}")
        if bench.returncode:
            sys.exit(bench.returncode)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("plan", type=Path, help="a TOML file with the fields of plan.py")
    parser.add_argument("steps", nargs="+", choices=["certify", "start", "launch", "load", "day"])
    parser.add_argument("--name", default=os.uname().nodename, help="this machine's name in the plan")
    parser.add_argument("--dir", type=Path, default=Path("torc-fleet"), help="the folder for its data and records")
    parser.add_argument("--label", default="day", help="names the day, so that another can follow on the same ring")
    args = parser.parse_args()
    for step in args.steps:
        if step == "certify":
            certify(Plan.read(args.plan))
        else:
            getattr(Machine(args.plan, args.name, args.dir, args.label), step)()


if __name__ == "__main__":
    main()
