// @ts-check
import { Redis, ReplyError } from "ioredis";
import { openStore } from "./store.js";

/** @type {(address: import("./store.js").Address) => import("./store.js").Connection} */
function connect(address) {
  const client = new Redis({ ...address, lazyConnect: true, retryStrategy: null, enableOfflineQueue: false, enableReadyCheck: false, stringNumbers: true });
  client.on("error", () => {}); // connect or the commands reject too
  return {
    opening: client.connect(),
    executeCommand: ([name, ...rest]) => client.call(name, rest),
    close: () => client.stream?.destroy(),
  };
}

/**
 * @param {import("./store.js").Address[]} addresses one or more gateways
 * @param {string} [incarnation] that of the cluster file
 */
export const createStore = (addresses, incarnation) => openStore(addresses, incarnation, connect, ReplyError);
