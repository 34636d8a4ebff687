// One add through a proxy that hangs up in place of its answer. Takes a host and a port.

const assert = require("node:assert/strict");
const { once } = require("node:events");
const net = require("node:net");
const { Etcd3 } = require("etcd3");

const [host, port] = process.argv.slice(2);

async function countAfterOneAdd(key, faultHandling) {
  let hasHungUp = false;
  const proxy = net.createServer((near) => {
    const far = net.connect(port, host);
    [near, far].forEach((socket) => socket.on("error", () => {}));
    near.pipe(far).on("data", (bytes) => {
      if (hasHungUp || !bytes.includes(key)) return near.write(bytes);
      hasHungUp = true;
      near.destroy();
    });
  });
  await once(proxy.listen(0, host), "listening");
  const client = new Etcd3({ hosts: `http://${host}:${proxy.address().port}`, faultHandling });
  await client.put(key).value("1").lease(0x616464).ignoreLease().exec().catch(() => {});
  return new Etcd3({ hosts: `http://${host}:${port}` }).get(key).number();
}

async function main() {
  assert.equal(await countAfterOneAdd("as-the-manual-says", { global: require("cockatiel").noop }), 1);
  assert.equal(await countAfterOneAdd("with-the-defaults", {}), 1, "the library has repeated the add");
  process.exit();
}

main();
