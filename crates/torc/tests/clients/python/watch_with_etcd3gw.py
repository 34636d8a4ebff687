"""The watches of etcd3gw, which speaks JSON. Takes a host and a port."""

import signal
import sys

import etcd3gw

signal.alarm(100)
client = etcd3gw.client(sys.argv[1], int(sys.argv[2]), timeout=60)

client.put("grass/big", "bluestem")
[(_, first)] = client.get("grass/big", metadata=True)
events, cancel = client.watch_prefix("grass/", start_revision=int(first["mod_revision"]))
assert next(events)["kv"]["value"] == b"bluestem"

client.put("sedge", "not a grass")
client.put("grass/switch", "panicum")
client.delete("grass/big")
put, deletion = next(events), next(events)
assert (put.get("type"), put["kv"]["key"], put["kv"]["value"]) == (None, b"grass/switch", b"panicum")
assert (deletion["type"], deletion["kv"]["key"]) == ("DELETE", b"grass/big")
cancel()

assert client.watch_once("sedge", timeout=60, start_revision=int(first["mod_revision"]))["kv"]["version"] == "1"
