// @ts-check
// Runs the calls on standard input concurrently; process_test.go defines the format.
// Arguments: the store's module, the incarnation or an empty string, then the addresses.
import dns from "node:dns";
import { connect } from "node:net";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { pathToFileURL } from "node:url";
import { callbackify } from "node:util";

// resolver_test.go defines the host names.
dns.promises.lookup = async (host) => {
  await new Promise(setImmediate); // node-redis.js takes the last socket that is created synchronously
  const reply = await text(connect(parseInt(host), "127.0.0.1"));
  if (!reply) throw new Error(`${host} has no address`);
  return reply.split(" ").map((address) => ({ address, family: 4 }));
};
dns.lookup = callbackify(dns.promises.lookup);

const [modulePath, incarnation, ...addresses] = process.argv.slice(2);
const { createStore } = await import(pathToFileURL(modulePath).href);
const store = await createStore(addresses.map((address) => ({ host: address.split(":")[0], port: Number(address.split(":")[1]) })), incarnation);

for await (const line of createInterface({ input: process.stdin })) {
  const { id, key, amount, requestID, timeoutSeconds, isClose } = JSON.parse(line);
  if (isClose) {
    store.close();
    continue;
  }
  const signal = AbortSignal.timeout(Math.ceil(timeoutSeconds * 1000));
  const call = requestID ? store.debit(signal, key, amount, requestID) : store.get(signal, key).then((value) => ({ value }));
  call.catch((error) => ({ error: String(error) })).then((reply) => console.log(JSON.stringify({ id, ...reply, remaining: reply.remaining?.toString() })));
}
store.close();
