// @ts-check
import { HEDGE_DELAY_MS } from "./retry.js";

const MAX_ACTIVE_COUNT = 256;
/** Replaces MAX_ACTIVE_COUNT once a shard has answered no debit for HEDGE_DELAY_MS. */
const MAX_STALLED_COUNT = 4;

/** An element of a circular list. */
class Waiter {
  /** @type {Waiter} */
  older = this;
  /** @type {Waiter} */
  newer = this;
  admitDebit = () => {};
}

/** Bounds the debits of a shard that send attempts. The retries of all that accumulate in a failover would overload this process. */
export class DebitQueue {
  #activeCount = 0;
  #progressTime = 0;
  /** Lies between the newest waiter and the oldest. */
  #sentinel = new Waiter();

  /**
   * Must be followed by endDebit, unless it rejects.
   * @param {AbortSignal} signal
   * @param {number} timeoutMs
   * @returns {Promise<void>}
   */
  async beginDebit(signal, timeoutMs) {
    signal.throwIfAborted();
    if (this.#activeCount === 0) this.#progressTime = performance.now();
    if (this.#hasCapacity()) return void this.#activeCount++;
    return new Promise((resolve, reject) => {
      const waiter = Object.assign(new Waiter(), { older: this.#sentinel.older, newer: this.#sentinel, admitDebit: () => endWait(resolve) });
      waiter.older.newer = waiter.newer.older = waiter;
      const handleAbort = () => endWait(() => reject(new Error("aborted while waiting for the earlier debits of the shard")));
      const timer = setTimeout(handleAbort, timeoutMs);
      signal.addEventListener("abort", handleAbort);
      /** @param {() => void} settlePromise */
      function endWait(settlePromise) {
        [waiter.older.newer, waiter.newer.older] = [waiter.newer, waiter.older];
        clearTimeout(timer);
        signal.removeEventListener("abort", handleAbort);
        settlePromise();
      }
    });
  }

  /**
   * Gives a stalled shard the newest debits, because the oldest may all expire before a reply shows its recovery.
   * @param {boolean} isAnswered
   */
  endDebit(isAnswered) {
    if (isAnswered) this.#progressTime = performance.now();
    for (this.#activeCount--; this.#sentinel.newer !== this.#sentinel && this.#hasCapacity(); this.#activeCount++) {
      (this.#isStalled() ? this.#sentinel.older : this.#sentinel.newer).admitDebit();
    }
  }

  #isStalled() {
    return performance.now() - this.#progressTime > HEDGE_DELAY_MS;
  }

  #hasCapacity() {
    return this.#activeCount < (this.#isStalled() ? MAX_STALLED_COUNT : MAX_ACTIVE_COUNT);
  }
}
