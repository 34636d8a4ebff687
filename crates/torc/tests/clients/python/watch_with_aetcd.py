"""The watches of aetcd, which speaks gRPC. Takes a host and a port."""

import asyncio
import sys

import aetcd


async def take(watch, count):
    events = []
    async for event in watch:
        events.append((event.kind, event.kv.key, event.kv.value, event.prev_kv and event.prev_kv.value))
        if len(events) == count:
            await watch.cancel()
            return events


async def main():
    async with aetcd.Client(sys.argv[1], int(sys.argv[2]), timeout=60) as client:
        first = await client.put(b"grass/big", b"bluestem")
        from_now = await client.watch_prefix(b"grass/", prev_kv=True)
        deletions = await client.watch(b"grass/big", kind=aetcd.EventKind.DELETE)
        await client.put(b"grass/big", b"turkeyfoot")
        await client.put(b"sedge", b"not a grass")
        await client.delete(b"grass/big")

        assert await take(from_now, 2) == [
            ("PUT", b"grass/big", b"turkeyfoot", b"bluestem"),
            ("DELETE", b"grass/big", b"", b"turkeyfoot"),
        ]
        assert [kind for kind, *_ in await take(deletions, 1)] == ["DELETE"]
        from_the_past = await client.watch(b"grass/big", start_revision=first.header.revision)
        assert [value for _, _, value, _ in await take(from_the_past, 3)] == [b"bluestem", b"turkeyfoot", b""]

        try:
            await client.watch_once(b"quiet", timeout=0.2)
            raise AssertionError("a key that nobody wrote has changed")
        except aetcd.exceptions.WatchTimeoutError:
            pass


asyncio.run(asyncio.wait_for(main(), 100))
