// @ts-check
// Runs the calls on standard input concurrently; process_test.go defines the format.
// Arguments: the store's module, then the addresses.
import { createInterface } from "node:readline";
import { pathToFileURL } from "node:url";

const [modulePath, ...addresses] = process.argv.slice(2);
const { createStore } = await import(pathToFileURL(modulePath).href);
const store = await createStore(addresses.map((address) => ({ host: address.split(":")[0], port: Number(address.split(":")[1]) })));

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
