// @ts-check
// Prints the result, or the class of the error, of calls whose arguments are not all strings.
// Arguments: the store's module, then the port.
import { pathToFileURL } from "node:url";

const TIMEOUT_MS = 30_000;
const { createStore } = await import(pathToFileURL(process.argv[2]).href);
const store = await createStore([{ host: "127.0.0.1", port: Number(process.argv[3]) }]);

/** @type {(label: string, call: Promise<unknown>) => Promise<void>} */
const printResult = async (label, call) => console.log(`${label}: ${await call.catch((error) => error.constructor.name)}`);
/** @type {(key: unknown, requestId: unknown) => Promise<number>} */
const runDebit = async (key, requestId) => (await store.debit(AbortSignal.timeout(TIMEOUT_MS), key, 1, requestId)).remaining;
/** @type {(key: unknown) => Promise<string>} */
const getValue = (key) => store.get(AbortSignal.timeout(TIMEOUT_MS), key);

/** Overwrites the arguments before any attempt can send them. @type {(runCall: (...buffers: Buffer[]) => Promise<unknown>, ...texts: string[]) => Promise<unknown>} */
function runWithReusedBuffers(runCall, ...texts) {
  const buffers = texts.map((text) => Buffer.from(text));
  const call = runCall(...buffers);
  for (const buffer of buffers) buffer.fill("x");
  return call;
}

await printResult("debit, Buffer", runWithReusedBuffers(runDebit, "a", "bytes"));
await printResult("debit, number key", runDebit(1, 7));
await printResult("debit, null key", runDebit(null, "id"));
await printResult("debit, undefined ID", runDebit("a", undefined));
await printResult("debit, Promise ID", runDebit("a", Promise.resolve("id")));
await printResult("debit, function ID", runDebit("a", () => "id"));
await printResult("debit, ID without toString", runDebit("a", Object.create(null)));
await printResult("get, Buffer key", runWithReusedBuffers(getValue, "a"));
await printResult("get, number key", getValue(1));
await printResult("get, undefined key", getValue(undefined));
store.close();
