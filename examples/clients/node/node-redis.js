// @ts-check
import { subscribe, unsubscribe } from "node:diagnostics_channel";
import { ErrorReply, RESP_TYPES, createClient } from "redis";
import { resetSocket } from "./connections.js";
import { ATTEMPT_TIMEOUT_MS } from "./retry.js";
import { openStore } from "./store.js";

// Unlike duplicate, createClient blocks the event loop for about 200 ms whenever its options change.
const template = createClient({
  RESP: 2,
  disableOfflineQueue: true,
  disableClientInfo: true,
  commandOptions: { typeMapping: { [RESP_TYPES.NUMBER]: String } },
});

/** @type {import("./connections.js").Library} */
const library = {
  isErrorReply: (error) => error instanceof ErrorReply,

  connectNode(host, port, isReader, lookup) {
    const client = template.duplicate({ readonly: isReader, socket: { host, port, lookup, connectTimeout: ATTEMPT_TIMEOUT_MS, reconnectStrategy: false } });
    client.on("error", () => {}); // connect or the commands reject with the same error
    // node-redis keeps its socket private, and creates it before connect returns.
    /** @type {import("node:net").Socket | undefined} */
    let socket;
    const recordSocket = (/** @type {any} */ message) => (socket = message.socket);
    subscribe("net.client.socket", recordSocket);
    const opening = client.connect();
    unsubscribe("net.client.socket", recordSocket);
    return {
      opening,
      executeCommand: (command) => client.sendCommand(command),
      closeClient() {
        resetSocket(socket);
        if (client.isOpen) client.destroy();
      },
    };
  },
};

/** @param {import("./store.js").Address[]} addresses nodes on several machines */
export const createStore = (addresses) => openStore(library, addresses);
