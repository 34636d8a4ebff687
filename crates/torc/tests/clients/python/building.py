"""Runs the code of docs/use/building.md as it stands there. Arguments: a node's host and port."""

import itertools
import os
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

guide = (Path(__file__).resolve().parents[5] / "docs/use/building.md").read_text()
code = "".join(re.findall(r"```python\n(.*?)```", guide, re.DOTALL))
assert '"127.0.0.1", 2379' in code
exec(code.replace('"127.0.0.1", 2379', f"{sys.argv[1]!r}, {sys.argv[2]}"))

rows = [(b"history/7/%010d" % number, b"edit %d" % number) for number in range(120)]
assert commit([], [put(*row) for row in rows + [(b"history/70/0", b"another page")]])
pages = [page(b"history/7/")]
while pages[-1]:
    pages.append(page(b"history/7/", pages[-1][-1][0]))
assert pages == [rows[:50], rows[50:100], rows[100:], []]

with ThreadPoolExecutor(8) as pool:
    assert all(pool.map(lambda amount: commit([], [add(b"edits/", amount)]), range(200)))
assert total(b"edits/") == sum(range(200))
counters = [b"views", b"views/today", b"views2", b"view"]
assert all(commit([], [add(counter, 1)]) for counter in counters * 3)
assert [total(counter) for counter in counters] == [3] * 4

values, polled = [b"change %d" % number for number in range(60)], []
with ThreadPoolExecutor(4) as pool:
    keys, is_done = [pool.submit(publish, b"changes", value) for value in values], False
    while (rows := page(b"changes/", polled[-1][0] if polled else b"")) or not is_done:
        polled += rows
        is_done = is_done or all(key.done() for key in keys)
assert polled == sorted(zip((key.result() for key in keys), values)), polled
assert polled[-1][0] == b"changes/%019d" % len(values)

assert commit([], [put(b"title/Bluestem", b"7"), put(b"title/Yarrow", b"8")])
revision = int(db.get(b"title/Yarrow", True)[0][1]["mod_revision"])
assert not rename(b"title/Bluestem", b"title/Yarrow")
assert rename(b"title/Bluestem", b"title/Turkeyfoot")
assert page(b"title/") == [(b"title/Turkeyfoot", b"7"), (b"title/Yarrow", b"8")]

events, cancel = follow(b"title/", revision)
changes = [(event.get("type"), event["kv"]["key"]) for event in itertools.islice(events, 2)]
assert changes == [("DELETE", b"title/Bluestem"), (None, b"title/Turkeyfoot")]
cancel()

picture = os.urandom((7 << 20) + 1)
save(b"file/prairie.jpg", picture)
assert b"".join(load(b"file/prairie.jpg")) == picture
