// @ts-check
import { Cluster, ReplyError } from "ioredis";
import { ATTEMPT_TIMEOUT_MS, READ_HEDGE_DELAY_MS, applyTimeout, isRetryableReply, parseDecision, retryCall, throwDebitError } from "./retry.js";

/** @type {(error: any) => boolean} */
const isFinal = (error) => error instanceof ReplyError && !isRetryableReply(error.message);

/**
 * @param {import("./retry.js").Address[]} addresses
 * @param {import("ioredis").ClusterOptions["scaleReads"]} scaleReads
 */
function createClient(addresses, scaleReads) {
  const client = new Cluster(addresses, {
    scaleReads,
    // By default an attempt sends its command up to 17 times, long after the deadline.
    maxRedirections: 2,
    slotsRefreshInterval: 1000,
    redisOptions: { connectTimeout: ATTEMPT_TIMEOUT_MS, socketTimeout: ATTEMPT_TIMEOUT_MS },
  });
  return client.on("error", (error) => console.error(`ioredis: ${error}`));
}

/**
 * Uses separate clients, because a read would wait for the writes before it on a shared connection.
 * @param {import("./retry.js").Address[]} addresses nodes on several machines
 */
export async function createStore(addresses) {
  // ioredis selects the node inside get, from a list that starts with the leader.
  let nodeIndex = 0;
  const reader = createClient(addresses, (/** @type {unknown[]} */ nodes) => nodes[nodeIndex % nodes.length]);
  const writer = createClient(addresses, "master");

  /** @type {(key: string, attemptIndex: number) => Promise<string | null>} */
  function sendRead(key, attemptIndex) {
    nodeIndex = attemptIndex;
    const reply = reader.get(key);
    nodeIndex = 0;
    return applyTimeout(reply);
  }

  return {
    /** @type {(signal: AbortSignal, key: string) => Promise<string | null>} */
    get: (signal, key) => retryCall(signal, READ_HEDGE_DELAY_MS, isFinal, (attemptIndex) => sendRead(key, attemptIndex)),

    /**
     * ioredis finds the key of FCALL, but would send DEBIT to a random node.
     * @type {(signal: AbortSignal, key: string, amount: number, requestId: string) => Promise<import("./retry.js").Decision>}
     */
    debit: (signal, key, amount, requestId) =>
      retryCall(signal, ATTEMPT_TIMEOUT_MS, isFinal, () => applyTimeout(writer.fcall("debit", 1, key, amount, requestId))).then(parseDecision, throwDebitError),

    close: () => [reader, writer].forEach((client) => client.disconnect()),
  };
}
