"""aetcd, which speaks gRPC. Takes a host and a port."""

import asyncio
import sys

import aetcd


async def single_calls(client):
    assert await client.get(b"grass/big") is None
    first = await client.put(b"grass/big", b"bluestem")
    second = await client.put(b"grass/big", b"andropogon", prev_kv=True)
    assert second.prev_kv.value == b"bluestem"
    entry = await client.get(b"grass/big")
    assert (entry.value, entry.version) == (b"andropogon", 2)
    assert (entry.create_revision, entry.mod_revision) == (first.header.revision, second.header.revision)

    assert not await client.replace(b"grass/big", b"bluestem", b"turkeyfoot")
    assert await client.replace(b"grass/big", b"andropogon", b"turkeyfoot")
    await client.put(b"grass/switch", b"\x00\xff")
    listing = await client.get_prefix(b"grass/", sort_order="descend")
    assert [entry.value for entry in listing] == [b"\x00\xff", b"turkeyfoot"]
    assert [entry.value for entry in await client.get_all(keys_only=True)] == [b"", b""]

    assert (await client.delete(b"grass/big", prev_kv=True)).prev_kv.value == b"turkeyfoot"
    assert await client.delete(b"grass/big") is None
    assert (await client.delete_prefix(b"grass/")).deleted == 1


async def racing_transactions(client):
    txn = client.transactions

    async def increment():
        done = False
        while not done:
            entry = await client.get(b"count")
            done, _ = await client.transaction(
                compare=[txn.mod(b"count") == entry.mod_revision],
                success=[txn.put(b"count", b"%d" % (int(entry.value) + 1))],
                failure=[txn.get(b"count")],
            )

    await client.put(b"count", b"0")
    await asyncio.gather(*(increment() for _ in range(10)))
    assert (await client.get(b"count")).value == b"10"


async def leases(client):
    lease = await client.lease(600)
    await client.put(b"session", b"alice", lease=lease)
    assert (await client.get(b"session")).lease == lease.id
    assert (await lease.refresh()).TTL == await lease.granted_ttl() == 600
    assert 0 < await lease.remaining_ttl() <= 600 and await lease.keys() == [b"session"]
    await lease.revoke()
    assert await client.get(b"session") is None and await lease.remaining_ttl() == -1

    # The first holder never lets go, so the second has to wait for its lease to expire.
    first, second = client.lock(b"job", ttl=2), client.lock(b"job", ttl=600)
    assert await first.acquire() and await second.acquire(timeout=60)
    assert not await first.is_acquired() and await second.release()


async def errors_and_status(client):
    try:
        await client.put(b"", b"no key")
        raise AssertionError("an empty key was taken")
    except aetcd.exceptions.InvalidArgumentError:
        pass
    status = await client.status()
    assert status.version.startswith("3.") and status.leader.client_urls
    assert [alarm async for alarm in client.list_alarms()] == []
    await client.compact((await client.put(b"last", b"")).header.revision)


async def main():
    async with aetcd.Client(sys.argv[1], int(sys.argv[2]), timeout=60) as client:
        await single_calls(client)
        await racing_transactions(client)
        await leases(client)
        await errors_and_status(client)


asyncio.run(main())
