// @ts-check

/** Exceeds the cluster's request_timeout, so it expires only if a node is silent or slow. */
export const ATTEMPT_TIMEOUT_MS = 2000;
/**
 * How long a read waits for a reply before it also asks a replica. Replicas confirm each read with a
 * majority, so they are never stale, and they answer while a shard has no leader.
 */
export const READ_HEDGE_DELAY_MS = 200;
/** The delay after a failed attempt grows by RETRY_DELAY_STEP_MS for each attempt, up to MAX_RETRY_DELAY_MS. */
const RETRY_DELAY_STEP_MS = 10;
const MAX_RETRY_DELAY_MS = 100;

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
 * An attempt that takes longer than hedgeDelayMs continues beside the next one, so a slow reply is used too.
 * @template T
 * @param {AbortSignal} signal
 * @param {number} hedgeDelayMs
 * @param {(error: any) => boolean} isFinal
 * @param {(attemptIndex: number) => Promise<T>} attempt
 * @returns {Promise<T>}
 */
export async function retryCall(signal, hedgeDelayMs, isFinal, attempt) {
  signal.throwIfAborted();
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  let timer;
  /** @type {unknown} */
  let lastError = "no reply";
  let attemptCount = 0;
  let isSettled = false;
  let handleAbort = () => {};
  try {
    return await new Promise((resolve, reject) => {
      handleAbort = () => reject(new Error(`aborted; last attempt: ${lastError}`, { cause: lastError }));
      signal.addEventListener("abort", handleAbort);
      async function runAttempt() {
        const attemptNumber = ++attemptCount;
        timer = setTimeout(runAttempt, hedgeDelayMs);
        try {
          resolve(await attempt(attemptNumber - 1));
        } catch (error) {
          lastError = error;
          if (isFinal(error)) return reject(error);
          if (isSettled || attemptNumber < attemptCount) return;
          clearTimeout(timer);
          timer = setTimeout(runAttempt, Math.min(attemptNumber * RETRY_DELAY_STEP_MS, MAX_RETRY_DELAY_MS));
        }
      }
      void runAttempt();
    });
  } finally {
    isSettled = true;
    clearTimeout(timer);
    signal.removeEventListener("abort", handleAbort);
  }
}
