// @ts-check
// Prints a line once the store exists, and then the result of a read.
// Arguments: the store's module, then the port.
import { pathToFileURL } from "node:url";

const { createStore } = await import(pathToFileURL(process.argv[2]).href);
const store = await createStore([{ host: "127.0.0.1", port: Number(process.argv[3]) }]);
console.log("created");
console.log(await store.get(new AbortController().signal, "card"));
store.close();
