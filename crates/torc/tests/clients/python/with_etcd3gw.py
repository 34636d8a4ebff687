"""etcd3gw, which speaks JSON, and finds the gateway's path by itself. Takes a host and a port."""

import sys
from base64 import b64encode

import etcd3gw
from etcd3gw.exceptions import Etcd3Exception

client = etcd3gw.client(sys.argv[1], int(sys.argv[2]), timeout=60)

assert client.get("grass/big") == []
assert client.create("grass/big", "bluestem")
assert not client.create("grass/big", "again")
[(_, first)] = client.get("grass/big", metadata=True)
assert not client.replace("grass/big", "wrong", "turkeyfoot")
assert client.replace("grass/big", "bluestem", "turkeyfoot")
assert client.get("grass/big") == [b"turkeyfoot"]
assert client.get("grass/big", revision=int(first["mod_revision"])) == [b"bluestem"]

assert client.put("grass/switch", b"\x00\xff") and client.put("grass/empty", "")
listing = client.get_prefix("grass/", sort_order="descend")
assert [value for value, _ in listing] == [b"\x00\xff", b"", b"turkeyfoot"]
assert [entry["version"] for _, entry in client.get_all()] == ["2", "1", "1"]
assert client.get("grass/", range_end="grass0", limit=1) == [b"turkeyfoot"]

key = b64encode(b"grass/big").decode()
stale = {"key": key, "target": "MOD", "result": "EQUAL", "mod_revision": first["mod_revision"]}
answer = client.transaction({"compare": [stale], "failure": [{"request_range": {"key": key}}]})
assert "succeeded" not in answer and answer["responses"][0]["response_range"]["count"] == "1"

assert client.delete("grass/big") and not client.delete("grass/big")
assert client.delete_prefix("grass/") and client.get_all() == []

lease = client.lease(600)
assert client.put("session", "alice", lease=lease)
assert lease.refresh() == 600 and 0 < lease.ttl() <= 600 and lease.keys() == [b"session"]
assert lease.revoke() and client.get("session") == [] and lease.refresh() == -1
with client.lock("job", ttl=600) as lock:
    assert lock.is_acquired() and not client.lock("job").acquire()
assert client.lock("job").acquire()

try:
    client.put("", "no key")
    raise AssertionError("an empty key was taken")
except Etcd3Exception as error:
    assert "key is not provided" in error.detail_text

assert client.status()["leader"] in [member["ID"] for member in client.members()]
