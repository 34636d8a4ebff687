"""What can happen to a process that uses the library.

Arguments: a folder with an authority and the certificate "app", a node, and the program torc.
"""

import json
import os
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from unittest.mock import patch

import torc

folder, node, program = Path(sys.argv[1]), *sys.argv[2:]
db = torc.Database(node, timeout=120, cacert=folder / "ca.crt", cert=folder / "app.crt", key=folder / "app.key")
add, get = torc.Transaction.add, torc.Transaction.get


def refusal(database, *call):
    try:
        database.transact(*call)
    except torc.Refused as error:
        return str(error)
    raise AssertionError("it was not refused")


def children_with_the_id_of_their_ancestor_commit_for_themselves():
    with patch("os.getpid", return_value=1):
        db.transact(add, "hits", 1)
        for _ in range(3):
            if not (child := os.fork()):
                db.transact(add, "hits", 1)
                os._exit(0)
            assert os.waitpid(child, 0)[1] == 0
        assert db.transact(get, "hits") == b"4"


def threads_of_one_function_read_one_snapshot():
    revisions, call = [], db._connection.call

    def note(path, request, *rest):
        revisions.append(request.get("revision"))
        time.sleep(0.2)
        return call(path, request, *rest)

    with patch.object(db._connection, "call", note), ThreadPoolExecutor(4) as pool:
        db.transact(lambda tr: list(pool.map(tr.get, "abcd")))
    assert revisions.count(0) == 1, revisions


def a_renewed_certificate_is_read():
    for line in ["certify app --role read-write", f"revoke app --keep-newest --endpoint {node}"]:
        subprocess.run([program, "authority", *line.split()], cwd=folder, check=True)
    assert db.transact(get, "absent") is None
    (folder / "app.key").write_text("cut off")
    db.close()
    assert db.transact(get, "absent") is None


def a_request_that_no_node_would_read_is_refused():
    assert "too large" in refusal(db, lambda tr: [tr.put(f"{n}", bytes(3_900_000)) for n in range(10)])


class Stub(BaseHTTPRequestHandler):
    """Answers like a node without keys. The keys "crowd" and "slow" are answered late, and "lost" is refused."""

    protocol_version = "HTTP/1.1"
    crowd = threading.Barrier(100)
    sockets, grants = set(), []

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["content-length"])))
        self.sockets.add(self.connection)
        status = 200
        answer = json.dumps({"header": {"revision": 1}, "ID": "1", "succeeded": True, "responses": []}).encode()
        if "TTL" in request:
            self.grants.append(request)
        if request.get("key") == "Y3Jvd2Q=":
            self.crowd.wait()
        if request.get("key") == "bG9zdA==":
            answer = json.dumps({"code": 14, "message": "nothing was changed", "advice": "wait"}).encode()
            status = 503
        padding = 6000 if request.get("key") == "c2xvdw==" else 0
        self.send_response(status)
        self.send_header("content-length", len(answer) + padding)
        self.end_headers()
        with suppress(OSError):
            for _ in range(padding):
                self.wfile.write(b" ")
                time.sleep(0.01)
            self.wfile.write(answer)

    def log_message(self, *_):
        pass


def dead_connections_cost_no_attempts(stub):
    database = torc.Database(stub, timeout=120)
    with ThreadPoolExecutor(100) as pool:
        list(pool.map(lambda _: database.transact(get, "crowd"), range(100)))
    for connection in list(Stub.sockets):
        with suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)
    with patch("time.sleep") as pause:
        database.transact(add, "key", 1)
    assert pause.call_count < 5, pause.call_count


def a_lease_is_not_trusted_after_the_machine_has_slept(stub):
    database = torc.Database(stub, timeout=120)
    database.transact(add, "key", 1)
    Stub.grants.clear()
    with patch("time.time", return_value=time.time() + 420):
        database.transact(add, "key", 1)
    assert Stub.grants


def a_lost_range_does_not_move_other_calls_to_a_silent_endpoint(stub):
    with socket.create_server(("127.0.0.1", 0)) as silent:
        database = torc.Database(stub, f"127.0.0.1:{silent.getsockname()[1]}", timeout=6)
        with patch("torc._connection.attempts", return_value=[None]):
            refusal(database, get, "lost")
            assert database.transact(get, "healthy") is None


def an_answer_that_trickles_in_is_given_up_at_the_timeout(stub):
    assert "timed out" in refusal(torc.Database(stub, timeout=5), get, "slow")


children_with_the_id_of_their_ancestor_commit_for_themselves()
threads_of_one_function_read_one_snapshot()
a_request_that_no_node_would_read_is_refused()
a_renewed_certificate_is_read()

ThreadingHTTPServer.request_queue_size = 200
server = ThreadingHTTPServer(("127.0.0.1", 0), Stub)
threading.Thread(target=server.serve_forever, daemon=True).start()
stub = f"127.0.0.1:{server.server_port}"
dead_connections_cost_no_attempts(stub)
a_lease_is_not_trusted_after_the_machine_has_slept(stub)
a_lost_range_does_not_move_other_calls_to_a_silent_endpoint(stub)
an_answer_that_trickles_in_is_given_up_at_the_timeout(stub)
