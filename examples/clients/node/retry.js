// @ts-check

/**
 * How long a call waits for a node before it tries a new connection to it. Exceeds the cluster's
 * request_timeout, so it expires only if a node is silent or slow.
 */
export const ATTEMPT_TIMEOUT_MS = 2000;
/**
 * How long a call waits for a reply before it also asks another node. A follower confirms a read with a
 * majority, so it is never stale, and redirects a debit to the leader.
 */
export const HEDGE_DELAY_MS = 200;
/** The delay after a failed attempt grows by RETRY_DELAY_STEP_MS for each attempt, up to MAX_RETRY_DELAY_MS. */
const RETRY_DELAY_STEP_MS = 10;
const MAX_RETRY_DELAY_MS = 100;

/** @typedef {{ address: string, startTime: number, isRedirected: boolean, isPending: boolean }} Attempt */

/** The debit may have been applied. Repeating its request ID returns the outcome. */
export class UnknownOutcomeError extends Error {}

/** @type {(message: string) => boolean} */
export const isRetryableReply = (message) => /^(MOVED|TRYAGAIN|CLUSTERDOWN|UNCERTAIN|ERR max number of clients) /.test(message);

/** @type {(error: any) => string | undefined} */
export const parseRedirect = (error) => /^MOVED \d+ (.+)$/.exec(error?.message)?.[1];

/** Chooses the nodes of one call. */
class NodeSelector {
  /** @type {Map<string, Attempt>} */
  #lastAttempts = new Map();
  /** @type {string | undefined} */
  #redirect;

  /**
   * Selects the target of a redirect, or else the node that was asked least recently. Skips a node whose
   * reply may still come, so that a slow leader gets few duplicates.
   * @param {string[]} addresses
   */
  beginAttempt(addresses) {
    const [startTime, redirect] = [performance.now(), this.#redirect];
    this.#redirect = undefined;
    const [last] = (redirect ? [redirect] : addresses)
      .map((address) => this.#lastAttempts.get(address) ?? { address, startTime: 0, isPending: false })
      .filter((attempt) => !attempt.isPending || startTime - attempt.startTime > ATTEMPT_TIMEOUT_MS)
      .sort((left, right) => left.startTime - right.startTime);
    if (!last) return undefined;
    const attempt = { address: last.address, startTime, isRedirected: redirect !== undefined, isPending: true };
    this.#lastAttempts.set(attempt.address, attempt);
    return attempt;
  }

  /**
   * Follows no second redirect in a row, because two nodes may name each other.
   * @param {Attempt} attempt
   * @param {unknown} error
   */
  recordFailure(attempt, error) {
    attempt.isPending = false;
    if (!attempt.isRedirected) this.#redirect = parseRedirect(error) ?? this.#redirect;
  }
}

/**
 * Repeats send, which must be idempotent, until it succeeds, isFinal accepts its error, or signal aborts. It starts with the
 * first of listNodes. An attempt that takes longer than HEDGE_DELAY_MS continues beside the next, so a slow reply is used too.
 * @template T
 * @param {AbortSignal} signal
 * @param {() => string[]} listNodes runs before each attempt, and ends the call if it throws
 * @param {(error: any) => boolean} isFinal
 * @param {(address: string) => Promise<T>} send
 * @returns {Promise<T>}
 */
export async function retryCall(signal, listNodes, isFinal, send) {
  signal.throwIfAborted();
  const selector = new NodeSelector();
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
      const startAttempt = () => runAttempt().catch(reject);
      async function runAttempt() {
        const attemptNumber = ++attemptCount;
        const retryDelayMs = Math.min(attemptNumber * RETRY_DELAY_STEP_MS, MAX_RETRY_DELAY_MS);
        const addresses = listNodes(); // empty while the first slot map is loading
        timer = setTimeout(startAttempt, addresses.length > 0 ? HEDGE_DELAY_MS : retryDelayMs);
        const attempt = selector.beginAttempt(addresses);
        if (!attempt) return;
        try {
          resolve(await send(attempt.address));
        } catch (error) {
          lastError = error;
          if (isFinal(error)) return reject(error);
          selector.recordFailure(attempt, error);
          if (isSettled || attemptNumber < attemptCount) return;
          clearTimeout(timer);
          timer = setTimeout(startAttempt, retryDelayMs);
        }
      }
      startAttempt();
    });
  } finally {
    isSettled = true;
    clearTimeout(timer);
    signal.removeEventListener("abort", handleAbort);
  }
}
