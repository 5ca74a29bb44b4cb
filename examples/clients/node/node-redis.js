// @ts-check
import { ErrorReply, createCluster } from "redis";
import { ATTEMPT_TIMEOUT_MS, applyTimeout, isRetryableReply, parseDecision, retryCall, throwDebitError } from "./retry.js";

/** @type {(error: any) => boolean} */
const isFinal = (error) => error instanceof ErrorReply && !isRetryableReply(error.message);

/**
 * Returns the first client that gets a slot map. Each asks one address, so a silent node delays none.
 * @param {import("./retry.js").Address[]} addresses
 */
async function connectClient(addresses) {
  const candidates = addresses.map((address) =>
    createCluster({
      rootNodes: [{ socket: { ...address } }],
      // Otherwise connect waits for every leader, including a silent one.
      minimizeConnections: true,
      defaults: { socket: { connectTimeout: ATTEMPT_TIMEOUT_MS } },
    }).on("error", (error) => console.error(`node-redis: ${error}`)),
  );
  let connected;
  try {
    connected = await applyTimeout(Promise.any(candidates.map((candidate) => candidate.connect().then(() => candidate))));
    return connected;
  } finally {
    for (const candidate of candidates) if (candidate !== connected) candidate.destroy();
  }
}

/**
 * node-redis has no periodic slot map refresh, and each request restarts its socketTimeout, so under
 * load it never leaves a silent leader. This wrapper replaces the client after a call gets no reply.
 * @param {import("./retry.js").Address[]} addresses
 */
async function createReplaceableClient(addresses) {
  let client = await connectClient(addresses);
  let isReplacing = false;
  let isClosed = false;

  /** @param {typeof client} failed */
  async function replaceClient(failed) {
    if (failed !== client || isReplacing || isClosed) return;
    isReplacing = true;
    try {
      client = await connectClient(addresses);
      if (isClosed) client.destroy();
      // The calls to other shards that are in progress complete first.
      else setTimeout(() => failed.destroy(), ATTEMPT_TIMEOUT_MS);
    } catch (error) {
      console.error(`node-redis: replace the client: ${error}`);
    }
    isReplacing = false;
  }

  return {
    /** @type {(signal: AbortSignal, name: string, key: string, ...rest: string[]) => Promise<any>} */
    sendCommand: (signal, name, key, ...rest) =>
      retryCall(signal, isFinal, async () => {
        const current = client;
        try {
          return await applyTimeout(current.sendCommand(key, false, [name, key, ...rest]));
        } catch (error) {
          if (!(error instanceof ErrorReply)) void replaceClient(current);
          throw error;
        }
      }),
    close() {
      isClosed = true;
      client.destroy();
    },
  };
}

/**
 * Uses separate clients, because a read would wait for the writes before it on a shared connection.
 * @param {import("./retry.js").Address[]} addresses nodes on several machines
 */
export async function createStore(addresses) {
  const [reader, writer] = [await createReplaceableClient(addresses), await createReplaceableClient(addresses)];
  return {
    /** @type {(signal: AbortSignal, key: string) => Promise<string | null>} */
    get: (signal, key) => reader.sendCommand(signal, "GET", key),

    /** @type {(signal: AbortSignal, key: string, amount: number, requestId: string) => Promise<import("./retry.js").Decision>} */
    debit: (signal, key, amount, requestId) => writer.sendCommand(signal, "DEBIT", key, String(amount), requestId).then(parseDecision, throwDebitError),

    close: () => [reader, writer].forEach((client) => client.close()),
  };
}
