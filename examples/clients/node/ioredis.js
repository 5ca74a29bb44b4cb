// @ts-check
import { Cluster, ReplyError } from "ioredis";
import { ATTEMPT_TIMEOUT_MS, applyTimeout, isRetryableReply, parseDecision, retryCall, throwDebitError } from "./retry.js";

/** @type {(error: any) => boolean} */
const isFinal = (error) => error instanceof ReplyError && !isRetryableReply(error.message);

/** @param {import("./retry.js").Address[]} addresses */
function createClient(addresses) {
  const client = new Cluster(addresses, {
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
  const [reader, writer] = [createClient(addresses), createClient(addresses)];
  return {
    /** @type {(signal: AbortSignal, key: string) => Promise<string | null>} */
    get: (signal, key) => retryCall(signal, isFinal, () => applyTimeout(reader.get(key))),

    /**
     * ioredis finds the key of FCALL, but would send DEBIT to a random node.
     * @type {(signal: AbortSignal, key: string, amount: number, requestId: string) => Promise<import("./retry.js").Decision>}
     */
    debit: (signal, key, amount, requestId) =>
      retryCall(signal, isFinal, () => applyTimeout(writer.fcall("debit", 1, key, amount, requestId))).then(parseDecision, throwDebitError),

    close: () => [reader, writer].forEach((client) => client.disconnect()),
  };
}
