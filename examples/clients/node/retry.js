// @ts-check
import { setTimeout as sleep } from "node:timers/promises";

/** Exceeds the cluster's request_timeout, so it expires only if a node is silent. */
export const ATTEMPT_TIMEOUT_MS = 2000;
const RETRY_DELAY_MS = 100;

/** @typedef {{ host: string, port: number }} Address */
/** @typedef {{ isApproved: boolean, remaining: number }} Decision */

/** @type {(message: string) => boolean} */
export const isRetryableReply = (message) => /^(MOVED|TRYAGAIN|CLUSTERDOWN|UNCERTAIN) /.test(message);

/** @type {(reply: any) => Decision} */
export const parseDecision = ([approved, remaining]) => ({ isApproved: approved === 1, remaining });

/** The debit may have been applied. Repeating its request ID returns the outcome. */
export class UnknownOutcomeError extends Error {}

/**
 * Trusts only NOKEY and IDCONFLICT to mean "not applied". Any other error, such as OOM, describes
 * the last attempt alone, and an earlier one may have succeeded.
 * @type {(error: any) => never}
 */
export const throwDebitError = (error) => {
  throw /^(NOKEY|IDCONFLICT) /.test(error.message) ? error : new UnknownOutcomeError(`outcome unknown: ${error}`, { cause: error });
};

/** @type {<T>(promise: Promise<T>) => Promise<T>} */
export const applyTimeout = (promise) =>
  new Promise((resolve, reject) => {
    const timer = setTimeout(() => reject(new Error(`no reply within ${ATTEMPT_TIMEOUT_MS} ms`)), ATTEMPT_TIMEOUT_MS);
    promise.then(resolve, reject).finally(() => clearTimeout(timer));
  });

/**
 * Repeats attempt, which must be idempotent, until it succeeds, isFinal accepts its error, or signal aborts.
 * @template T
 * @param {AbortSignal} signal
 * @param {(error: any) => boolean} isFinal
 * @param {() => Promise<T>} attempt
 * @returns {Promise<T>}
 */
export async function retryCall(signal, isFinal, attempt) {
  for (;;) {
    try {
      return await attempt();
    } catch (error) {
      if (isFinal(error)) throw error;
      if (signal.aborted) throw new Error(`aborted; last attempt: ${error}`, { cause: error });
    }
    await sleep(RETRY_DELAY_MS);
  }
}
