// The watches of etcd3. Takes a host and a port.

const assert = require("node:assert/strict");
const { once } = require("node:events");
const { Etcd3 } = require("etcd3");

async function collect(builder, count) {
  const watcher = builder.watcher();
  const seen = [];
  const done = new Promise((resolve) => {
    const note = (line) => seen.push(line) === count && resolve();
    watcher.on("put", (entry, previous) => note(`${entry.key}=${entry.value}${previous ? ` was ${previous.value}` : ""}`));
    watcher.on("delete", (entry) => note(`${entry.key} deleted`));
  });
  await once(watcher, "connected");
  return async () => {
    await done;
    await watcher.cancel();
    return seen;
  };
}

async function main() {
  setTimeout(() => assert.fail("some event never came"), 100_000).unref();
  const client = new Etcd3({ hosts: `${process.argv[2]}:${process.argv[3]}` });
  const grass = client.namespace("grass/");
  const first = await grass.put("big").value("bluestem");
  const everything = await collect(grass.watch().prefix("").withPreviousKV(), 3);
  const deletions = await collect(grass.watch().key("big").only("delete"), 1);

  await grass.put("big").value("turkeyfoot");
  await client.put("sedge").value("not a grass");
  await grass.put("switch").value("panicum");
  await grass.delete().key("big");
  assert.deepEqual(await everything(), ["big=turkeyfoot was bluestem", "switch=panicum", "big deleted"]);
  assert.deepEqual(await deletions(), ["big deleted"]);

  const past = await collect(grass.watch().key("big").startRevision(first.header.revision), 3);
  assert.deepEqual(await past(), ["big=bluestem", "big=turkeyfoot", "big deleted"]);
  client.close();
}

main();
