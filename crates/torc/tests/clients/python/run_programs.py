"""Runs each line of its input as a transaction, for tests/functions/runner.rs. Takes a timeout and endpoints."""

import json
import subprocess
import sys

import torc

db = torc.Database(*sys.argv[2:], timeout=int(sys.argv[1]))
KINDS = {LookupError: "own", ValueError: "misuse", torc.Refused: "refused", torc.OutcomeUnknown: "unknown"}


def attempt(tr, steps, ran):
    ran.update(attempts=ran["attempts"] + 1, reads=[])
    numbered = []

    def note(rows):
        ran["reads"].append([(key.decode(), value.decode()) for key, value in rows])

    for step in steps:
        match step["call"], step.get("with"):
            case "get", key:
                note([] if (value := tr.get(key)) is None else [(key.encode(), value)])
            case "range", [start, end, limit, reverse]:
                note(tr.range(start, end, limit=limit, reverse=reverse))
            case "delete", key:
                tr.delete(key)
            case "next", [feed, value]:
                numbered.append(tr.next(feed, value))
            case "scan", [start, end, reverse]:
                note(db.scan(start, end, reverse=reverse))
            case "meddle", [line, attempts]:
                if ran["attempts"] <= attempts:
                    subprocess.run(["sh", "-ec", line], check=True, stdout=subprocess.DEVNULL)
            case "fail", _:
                raise LookupError("the function has failed")
            case call, arguments:
                getattr(tr, call)(*arguments)
    return numbered


print("connected", flush=True)
for line in sys.stdin:
    ran = {"attempts": 0, "reads": [], "numbered": [], "revision": 0}
    try:
        numbered, ran["revision"] = db.transact_with_revision(attempt, json.loads(line), ran)
        ran["numbered"] = [entry.key.decode() for entry in numbered]
    except tuple(KINDS) as error:
        ran["error"] = [KINDS[type(error)], str(error)]
    print(json.dumps(ran), flush=True)
