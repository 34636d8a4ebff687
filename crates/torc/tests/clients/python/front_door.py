"""What probes, tools and gRPC's C core ask of the client port. Arguments: a node's host and port."""

import base64
import http.client
import json
import sys
import time

import grpc
from aetcd import rpc
from google.protobuf import descriptor_pb2, descriptor_pool, empty_pb2, unknown_fields

endpoint = ":".join(sys.argv[1:])
# The whole list is sent as :authority.
channel = grpc.insecure_channel(f"ipv4:{endpoint},{endpoint}", [("grpc.enable_http_proxy", 0)])
kv = rpc.KVStub(channel)


def code_of(call):
    try:
        call()
    except grpc.RpcError as error:
        return error.code()


def fields(message, number):
    parsed = unknown_fields.UnknownFieldSet(empty_pb2.Empty.FromString(message))
    return [field.data for field in parsed if field.field_number == number]


def send(path, body=None, headers={}):
    connection = http.client.HTTPConnection(endpoint, timeout=60)
    connection.request("POST" if body else "GET", path, body and json.dumps(body), headers)
    return connection.getresponse()


def compression():
    gzip, value = grpc.Compression.Gzip, b"grass" * 100_000
    kv.Put(rpc.PutRequest(key=b"k", value=value), compression=gzip)
    assert kv.Range(rpc.RangeRequest(key=b"k")).kvs[0].value == value
    bomb = rpc.PutRequest(key=b"k", value=bytes(64 << 20))
    assert code_of(lambda: kv.Put(bomb, compression=gzip)) == grpc.StatusCode.OUT_OF_RANGE
    deflate = grpc.Compression.Deflate
    assert code_of(lambda: kv.Put(bomb, compression=deflate)) == grpc.StatusCode.UNIMPLEMENTED
    create = rpc.WatchRequest(create_request=rpc.WatchCreateRequest(key=b"k" * 1000))
    assert next(rpc.WatchStub(channel).Watch(iter([create]), compression=gzip)).created


def health():
    serving = b"\x08\x01"
    assert serving in channel.unary_stream("/grpc.health.v1.Health/Watch")(b"", timeout=60)
    check = channel.unary_unary("/grpc.health.v1.Health/Check")
    eventually(lambda: check(b"") == check(b"\x0a\x0fetcdserverpb.KV") == serving)
    assert code_of(lambda: check(b"\x0a\x04none")) == grpc.StatusCode.NOT_FOUND
    eventually(lambda: send("/livez").read() == send("/readyz").read() == b"ok\n")


def reflection(version):
    call = channel.stream_stream(f"/grpc.reflection.{version}.ServerReflection/ServerReflectionInfo")
    ask = lambda tag, text, answer: fields(fields(next(call(iter([bytes([tag, len(text)]) + text]))), answer)[0], 1)
    services = [fields(service, 1)[0] for service in ask(0x3A, b"", 6)]
    assert {b"etcdserverpb.KV", b"v3lockpb.Lock", b"grpc.health.v1.Health"} <= set(services)
    for service in services:
        pool = descriptor_pool.DescriptorPool()
        for file in reversed(ask(0x22, service, 4)):
            pool.Add(descriptor_pb2.FileDescriptorProto.FromString(file))
        assert pool.FindServiceByName(service.decode()).methods


def deadline(path):
    name = base64.b64encode(path.encode()).decode()
    holder, waiter = (json.load(send("/v3/lease/grant", {"TTL": 600}))["ID"] for _ in range(2))
    assert send(path, {"name": name, "lease": holder}).status == 200
    assert send(path, {"name": name, "lease": waiter}, {"Grpc-Timeout": "1S"}).status == 504
    queue = rpc.RangeRequest(key=path.encode() + b"/", range_end=path.encode() + b"0")
    eventually(lambda: kv.Range(queue).count == 1)


def eventually(holds):
    end = time.monotonic() + 60
    while not holds():
        assert time.monotonic() < end
        time.sleep(0.1)


compression()
health()
reflection("v1")
reflection("v1alpha")
deadline("/v3/lock/lock")
deadline("/v3/election/campaign")
