// @ts-check
import { ErrorReply, RESP_TYPES, createClient } from "redis";
import { openStore } from "./store.js";

// Unlike duplicate, createClient blocks the event loop for about 200 ms whenever its options change.
const template = createClient({ RESP: 2, disableOfflineQueue: true, commandOptions: { timeout: 30_000, typeMapping: { [RESP_TYPES.NUMBER]: String } } });

/** @type {(address: import("./store.js").Address) => import("./store.js").Connection} */
function connect(address) {
  const closing = new AbortController();
  const client = template.duplicate({ socket: { ...address, reconnectStrategy: false, signal: closing.signal } });
  client.on("error", () => {}); // connect or the commands reject too
  return { opening: client.connect(), executeCommand: (command) => client.sendCommand(command), close: () => closing.abort() };
}

/**
 * @param {import("./store.js").Address[]} addresses one or more gateways
 * @param {string} [incarnation] that of the cluster file
 */
export const createStore = (addresses, incarnation) => openStore(addresses, incarnation, connect, ErrorReply);
