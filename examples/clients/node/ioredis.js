// @ts-check
import net from "node:net";
import tls from "node:tls";
import { AbstractConnector, Redis, ReplyError } from "ioredis";
import { resetSocket } from "./connections.js";
import { ATTEMPT_TIMEOUT_MS } from "./retry.js";
import { openStore } from "./store.js";

/** Passes the option lookup to the socket, which the default connector does not. */
class LookupConnector extends AbstractConnector {
  #options;

  /** @param {any} options */
  constructor(options) {
    super(options.disconnectTimeout);
    this.#options = options;
  }

  async connect() {
    const { host, port, lookup, tls: tlsOptions } = this.#options;
    this.stream = tlsOptions ? tls.connect({ host, port, lookup, ...tlsOptions }) : net.connect({ host, port, lookup });
    return this.stream.once("error", (error) => (this.firstError = error));
  }
}

/** @type {import("./connections.js").Library} */
const library = {
  isErrorReply: (error) => error instanceof ReplyError,

  convertArgument(value) {
    if (value === null || value === undefined || typeof value === "function" || Buffer.isBuffer(value)) return value;
    const text = String(Number.isInteger(value) ? BigInt(Number(value)) : value);
    // Different objects share a text such as "[object Promise]", so as request IDs they would identify one debit.
    return text.startsWith("[object ") ? value : text;
  },

  connectNode(host, port, isReader, lookup) {
    const client = new Redis({
      host,
      port,
      lookup,
      Connector: LookupConnector,
      lazyConnect: true,
      connectTimeout: ATTEMPT_TIMEOUT_MS,
      retryStrategy: null,
      enableOfflineQueue: false,
      enableReadyCheck: false,
      disableClientInfo: true,
      protocol: 2,
      stringNumbers: true,
    });
    // connect rejects with "Connection is closed", and only the event has the cause.
    const connecting = new Promise((resolve, reject) => client.on("error", reject).connect().then(resolve, reject));
    return {
      opening: connecting.then(() => isReader && client.readonly()),
      executeCommand: ([name, ...rest]) => client.call(String(name), rest),
      closeClient() {
        resetSocket(client.stream);
        if (client.status !== "end") client.disconnect();
      },
    };
  },
};

/**
 * Returns at once, so the application can start before the cluster. Calls wait for the first slot map.
 * @param {import("./store.js").Address[]} addresses nodes on several machines
 */
export const createStore = (addresses) => openStore(library, addresses, { isLazy: true });
