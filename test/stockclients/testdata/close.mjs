// @ts-check
// Closes a store with two debits pending, and prints the timers that still keep the process alive.
// Arguments: the store's module, then the port.
import { setTimeout as sleep } from "node:timers/promises";
import { pathToFileURL } from "node:url";

const { createStore } = await import(pathToFileURL(process.argv[2]).href);
const store = await createStore([{ host: "127.0.0.1", port: Number(process.argv[3]) }]);
const { signal } = new AbortController();
await store.debit(signal, "card", 1, "answered");
const debits = Promise.allSettled([store.debit(signal, "card", 1, "first"), store.debit(signal, "card", 1, "second")]);
await sleep(1);
store.close();
await debits;
await sleep(100); // lets the sockets report their end
await new Promise(setImmediate);
console.log(process.getActiveResourcesInfo().filter((name) => name === "Timeout").length, "timers");
