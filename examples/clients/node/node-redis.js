// @ts-check
import calculateSlot from "cluster-key-slot";
import { ErrorReply, createCluster } from "redis";
import { ATTEMPT_TIMEOUT_MS, READ_HEDGE_DELAY_MS, applyTimeout, isRetryableReply, parseDecision, retryCall, throwDebitError } from "./retry.js";

const CONNECT_TIMEOUT_MS = 10_000;

/** @type {(error: any) => boolean} */
const isFinal = (error) => error instanceof ErrorReply && !isRetryableReply(error.message);

/**
 * Returns the first client that gets a slot map. Each starts at a random address, and waits if that is silent.
 * @param {import("./retry.js").Address[]} addresses
 */
async function connectClient(addresses) {
  // Options that differ from those of the previous call would block the event loop for about 200 ms.
  const createCandidate = () =>
    createCluster({
      rootNodes: addresses.map((address) => ({ socket: { ...address } })),
      // Otherwise connect waits for every node, including a silent one.
      minimizeConnections: true,
      useReplicas: true,
      defaults: { socket: { connectTimeout: ATTEMPT_TIMEOUT_MS } },
    }).on("error", (error) => console.error(`node-redis: ${error}`));
  /** @type {ReturnType<typeof createCandidate>[]} */
  const candidates = [];
  let connected;
  try {
    connected = await retryCall(AbortSignal.timeout(CONNECT_TIMEOUT_MS), READ_HEDGE_DELAY_MS, isFinal, async () => {
      const candidate = createCandidate();
      candidates.push(candidate);
      await candidate.connect();
      return candidate;
    });
    return connected;
  } finally {
    for (const candidate of candidates) if (candidate !== connected) candidate.destroy();
  }
}

/**
 * node-redis has no periodic slot map refresh, and each request restarts its socketTimeout, so under
 * load it never leaves a silent leader. This wrapper replaces the client after a call gets no reply.
 * @param {import("./retry.js").Address[]} addresses
 * @param {boolean} isReader
 */
async function createReplaceableClient(addresses, isReader) {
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
      retryCall(signal, isReader ? READ_HEDGE_DELAY_MS : ATTEMPT_TIMEOUT_MS, isFinal, async (attemptIndex) => {
        const current = client;
        try {
          const command = [name, key, ...rest];
          const { replicas = [] } = current.slots[calculateSlot(key)];
          const nodeIndex = isReader ? attemptIndex % (1 + replicas.length) : 0;
          if (nodeIndex === 0) return await applyTimeout(current.sendCommand(key, false, command));
          return await applyTimeout(current.nodeClient(replicas[nodeIndex - 1]).then((replica) => replica.sendCommand(command)));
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
  const [reader, writer] = [await createReplaceableClient(addresses, true), await createReplaceableClient(addresses, false)];
  return {
    /** @type {(signal: AbortSignal, key: string) => Promise<string | null>} */
    get: (signal, key) => reader.sendCommand(signal, "GET", key),

    /** @type {(signal: AbortSignal, key: string, amount: number, requestId: string) => Promise<import("./retry.js").Decision>} */
    debit: (signal, key, amount, requestId) => writer.sendCommand(signal, "DEBIT", key, String(amount), requestId).then(parseDecision, throwDebitError),

    close: () => [reader, writer].forEach((client) => client.close()),
  };
}
