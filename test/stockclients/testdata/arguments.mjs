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

await printResult("debit, Buffer", runDebit(Buffer.from("a"), Buffer.from("bytes")));
await printResult("debit, number key", runDebit(1, 7));
await printResult("debit, null key", runDebit(null, "id"));
await printResult("debit, undefined ID", runDebit("a", undefined));
await printResult("debit, Promise ID", runDebit("a", Promise.resolve("id")));
await printResult("debit, ID without toString", runDebit("a", Object.create(null)));
await printResult("get, Buffer key", getValue(Buffer.from("a")));
await printResult("get, number key", getValue(1));
await printResult("get, undefined key", getValue(undefined));
store.close();
