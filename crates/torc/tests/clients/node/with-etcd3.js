// etcd3, with its software transactions. Takes a host and a port.

const assert = require("node:assert/strict");
const { Etcd3 } = require("etcd3");

// The package gives these names only to TypeScript.
const Isolation = { SerializableSnapshot: 0, Serializable: 1, RepeatableReads: 2 };

async function singleCalls(client) {
  assert.equal(await client.get("grass/big"), null);
  const first = await client.put("grass/big").value("bluestem");
  assert.equal(String((await client.put("grass/big").value("turkeyfoot").getPrevious()).value), "bluestem");
  assert.equal(await client.get("grass/big").revision(first.header.revision), "bluestem");
  await client.put("grass/big").touch();

  const grass = client.namespace("grass/");
  const create = () => grass.if("switch", "Create", "==", 0).then(grass.put("switch").value("panicum")).commit();
  assert.deepEqual([(await create()).succeeded, (await create()).succeeded], [true, false]);
  assert.deepEqual(await grass.getAll().strings(), { big: "turkeyfoot", switch: "panicum" });
  assert.deepEqual(await grass.getAll().sort("Key", "Descend").limit(1).keys(), ["switch"]);
  assert.equal(await grass.getAll().count(), 2);
  assert.equal((await grass.delete().all()).deleted, "2");
  await assert.rejects(client.put("absent").touch(), /key not found/);
}

// Later reads of a transaction are made at the revision of its first, so each must see a total of zero.
async function racingTransfers(client) {
  const accounts = ["bank/a", "bank/b", "bank/c"];
  const transfer = (from, to) =>
    client.stm({ isolation: Isolation.Serializable, retries: 1000 }).transact(async (tx) => {
      const balances = await Promise.all(accounts.map(async (name) => (await tx.get(name).number()) ?? 0));
      assert.equal(balances[0] + balances[1] + balances[2], 0);
      await tx.put(accounts[from]).value(balances[from] - 1);
      await tx.put(accounts[to]).value(balances[to] + 1);
    });
  await Promise.all(Array.from({ length: 12 }, (_, turn) => transfer(turn % 2, 2)));
  assert.deepEqual(await client.namespace("bank/").getAll().numbers(), { a: -6, b: -6, c: 12 });
}

async function racingIncrements(client, name) {
  const increment = () =>
    client
      .stm({ isolation: Isolation[name], retries: 1000 })
      .transact(async (tx) => tx.put(name).value(((await tx.get(name).number()) ?? 0) + 1));
  await Promise.all(Array.from({ length: 8 }, increment));
  assert.equal(await client.get(name).number(), 8);
}

async function leases(client) {
  const lease = client.lease(600);
  await lease.put("session").value("alice");
  assert.equal((await lease.keepaliveOnce()).TTL, "600");
  await lease.revoke();
  assert.equal(await client.get("session"), null);

  await client.lock("job").do(() => assert.rejects(client.lock("job").acquire(), /Failed to acquire/));

  const leader = async () => {
    const { kvs } = await client.getAll().prefix("election/editor/").sort("Create", "Ascend").exec();
    return String(kvs[0].value);
  };
  const first = await client.election("editor").campaign("alice").wait();
  const second = client.election("editor").campaign("bob");
  const isElected = second.wait();
  assert.equal(await leader(), "alice");
  await first.resign();
  await isElected;
  assert.equal(await leader(), "bob");
  await second.resign();
}

async function main() {
  const client = new Etcd3({ hosts: `${process.argv[2]}:${process.argv[3]}` });
  await singleCalls(client);
  await racingTransfers(client);
  for (const isolation of Object.keys(Isolation)) {
    await racingIncrements(client, isolation);
  }
  await leases(client);
  assert.match((await client.maintenance.status()).version, /^3\./);
  assert.ok((await client.cluster.memberList({})).members.length > 0);
  client.close();
}

main();
