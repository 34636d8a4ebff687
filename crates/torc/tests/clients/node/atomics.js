// Atomic operations through etcd3, in a namespace. Takes a host and a port.

const assert = require("node:assert/strict");
const { Etcd3 } = require("etcd3");

async function main() {
  // By default the library repeats a call whose outcome is unknown, so an add could count twice.
  const faultHandling = { global: require("cockatiel").noop };
  const client = new Etcd3({ hosts: `http://${process.argv[2]}:${process.argv[3]}`, faultHandling });
  const site = client.namespace("node/");
  const atomic = (code, key, operand) => site.put(key).value(operand).lease(code).ignoreLease();

  assert.equal(String((await atomic(0x616464, "edits", "5")).prev_kv.value), "5");
  const edit = site.if("edits", "Value", "==", "5");
  const { responses } = await edit.then(atomic(0x616464, "edits", "1"), atomic(0x6e657874, "feed", "x")).commit();
  assert.equal(String(responses[1].response_put.prev_kv.key), "node/feed/0000000000000000001");
  assert.deepEqual(await site.getAll().strings(), { edits: "6", feed: "1", "feed/0000000000000000001": "x" });
  client.close();
}

main();
