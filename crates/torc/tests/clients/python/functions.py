"""Runs the examples of the README and of docs/use/functions.md, and what only Python can get wrong.

Arguments: a folder with certificates and a gateway's Unix socket, a gateway for plain clients, and a node.
"""

import os
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import torc

root = Path(__file__).resolve().parents[5]
folder, gateway, node = Path(sys.argv[1]), *sys.argv[2:]


def run_examples(page):
    code = "".join(re.findall(r"```python\n(.*?)```", (root / page).read_text(), re.DOTALL))
    assert '"127.0.0.1:2379"' in code
    names = {}
    exec(code.replace('"127.0.0.1:2379"', f"{gateway!r}, timeout=120"), names)
    return names


@contextmanager
def raises(kind, text):
    try:
        yield
    except kind as error:
        assert text in str(error), error
    else:
        raise AssertionError(f"no {kind}")


edit = run_examples("README.md")["edit"]
certificates = {"cacert": folder / "ca.crt", "cert": folder / "app.crt", "key": folder / "app.key"}
ways = [
    torc.Database("127.0.0.1:1", gateway, timeout=120),
    torc.Database(f"unix://{folder}/socket", timeout=120),
    torc.Database(node, timeout=120, **certificates),
]
with ThreadPoolExecutor(6) as pool:
    list(pool.map(lambda db: edit(db, "Bluestem", b"A line.\n"), ways * 4))
db = ways[0]
assert db.transact(torc.Transaction.get, "article/Bluestem") == b"A tall grass.\n" + b"A line.\n" * 12
assert len(list(db.scan(*torc.prefix("history/Bluestem/")))) == 13
assert torc.prefix(b"a\xff") == (b"a\xff", b"b")

manual = run_examples("docs/use/functions.md")
assert dict(db.scan(*torc.prefix("title/"))) == {b"title/Turkeyfoot": b"7"}
assert manual["newest"](db) == [b"Bluestem is now Turkeyfoot"]
with raises(KeyError, "Bluestem"):
    manual["rename"](db, "Bluestem", "Yarrow")

# With its parent's lease and number, a child's add would pass for a repeat of the parent's.
db.transact(torc.Transaction.add, "forks", 1)
child = os.fork()
db.transact(torc.Transaction.add, "forks", 1)
if not child:
    os._exit(0)
assert os.waitpid(child, 0)[1] == 0
assert db.transact(torc.Transaction.get, "forks") == b"3"


def generator(tr):
    yield tr.put("never", "")


with raises(TypeError, "generator"):
    db.transact(generator)
with raises(TypeError, "not int"):
    db.transact(torc.Transaction.put, "never", 5)
with raises(ValueError, "after its function"):
    db.transact(lambda tr: tr).put("never", "")
with raises(ValueError, "no key until"):
    db.transact(lambda tr: tr.next("never", "").key)
assert not any(key.startswith(b"never") for key, _ in db.scan(*torc.prefix("")))

with raises(torc.Refused, "--plain-cert"):
    torc.Database(node)
for endpoint, options in [("localhost", {}), ("https://localhost:1", {}), ("http://localhost:1", certificates)]:
    with raises(ValueError, "an endpoint"):
        torc.Database(endpoint, **options)
