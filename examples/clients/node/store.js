// @ts-check
import { setTimeout as sleep } from "node:timers/promises";
import { ConnectionSet } from "./connections.js";
import { DebitQueue } from "./debit-queue.js";
import { HostResolver } from "./resolver.js";
import { UnknownOutcomeError, isRetryableReply, retryCall } from "./retry.js";
import { SlotMap } from "./slot-map.js";

const SLOT_MAP_INTERVAL_MS = 1000;
/**
 * With WRITE_DEADLINE_MS, this is less than the least request_id_retention, one minute, so no attempt executes after the
 * ID of an earlier one has expired. A node without CLIENT DEADLINE relies on ATTEMPT_TIMEOUT_MS and CLOSE_DELAY_MS instead.
 */
const MAX_DEBIT_DURATION_MS = 30_000;

/** @typedef {{ host: string, port: number }} Address */
/** @typedef {{ isApproved: boolean, remaining: number | bigint }} Decision remaining is a bigint if a number would round it */

class DebitExpiredError extends Error {}

/** @type {(reply: [string, string]) => Decision} */
const parseDecision = ([approved, remaining]) => ({
  isApproved: approved === "1",
  remaining: Number.isSafeInteger(Number(remaining)) ? Number(remaining) : BigInt(remaining),
});

/**
 * @param {import("./connections.js").Library} library
 * @param {Address[]} addresses nodes on several machines
 * @param {{ isLazy?: boolean }} options with isLazy, calls wait for the first slot map instead of openStore
 */
export async function openStore(library, addresses, { isLazy = false } = {}) {
  const resolver = new HostResolver();
  /** @type {(address: string, info: string) => void} */
  const checkIdentity = (address, info) => slotMap.checkIdentity(address, info);
  // A read would wait for the writes before it on a shared connection.
  const [readers, writers] = [new ConnectionSet(library, true, resolver, checkIdentity), new ConnectionSet(library, false, resolver, checkIdentity)];
  const slotMap = new SlotMap(addresses.map(({ host, port }) => `${host}:${port}`), readers);
  let isClosed = false;
  /** @type {Map<number | undefined, DebitQueue>} by the firstSlot of a shard */
  const debitQueues = new Map();

  /**
   * Runs before routing and queueing. In an attempt, the library's TypeError would be retried like a failover.
   * @param {string} name
   * @param {unknown} value
   */
  function encodeArgument(name, value) {
    const converted = library.convertArgument?.(value) ?? value;
    if (typeof converted === "string") return converted;
    // An attempt can outlast its call, after which the caller may overwrite the Buffer.
    if (Buffer.isBuffer(converted)) return Buffer.from(converted);
    throw new TypeError(`${name} has the type ${value === null ? "null" : typeof value}, expected a string or a Buffer`);
  }

  /** @param {string | Buffer} key */
  function getDebitQueue(key) {
    const firstSlot = slotMap.findShard(key)?.firstSlot;
    const queue = debitQueues.get(firstSlot) ?? new DebitQueue();
    debitQueues.set(firstSlot, queue);
    return queue;
  }

  function close() {
    isClosed = true;
    for (const connections of [readers, writers]) connections.closeConnections();
  }

  async function refreshPeriodically() {
    for (let delayMs = isLazy ? 0 : SLOT_MAP_INTERVAL_MS; !isClosed; delayMs = SLOT_MAP_INTERVAL_MS) {
      await sleep(delayMs, undefined, { ref: false });
      await slotMap.refreshShards(() => isClosed).catch((error) => isClosed || console.error(`leasekv: fetch the slot map: ${error}`));
    }
  }

  /** @type {(error: any) => boolean} */
  const isFinal = (error) => isClosed || error instanceof DebitExpiredError || (library.isErrorReply(error) && !isRetryableReply(error.message));

  /** @type {(signal: AbortSignal, key: string) => Promise<string | null>} */
  async function get(signal, key) {
    const encodedKey = encodeArgument("key", key);
    return retryCall(signal, () => slotMap.findNodes(encodedKey), isFinal, (address) => readers.executeCommand(address, ["GET", encodedKey]));
  }

  /** @type {(signal: AbortSignal, key: string, amount: number | bigint, requestId: string) => Promise<Decision>} */
  async function debit(signal, key, amount, requestId) {
    if (typeof amount === "number" && !Number.isSafeInteger(amount)) throw new RangeError(`amount is ${amount}, expected a safe integer or a bigint`);
    const encodedKey = encodeArgument("key", key);
    const command = ["DEBIT", encodedKey, String(amount), encodeArgument("requestId", requestId)];
    const [startTime, wallStartTime] = [performance.now(), Date.now()];
    function checkDeadline() {
      signal.throwIfAborted();
      // After a pause of this process the signal aborts late, and a suspend of the machine stops the monotonic clock.
      const elapsedMs = Math.max(performance.now() - startTime, Date.now() - wallStartTime);
      if (elapsedMs >= MAX_DEBIT_DURATION_MS) throw new DebitExpiredError(`no decision within ${MAX_DEBIT_DURATION_MS} ms`);
    }
    function listNodes() {
      checkDeadline(); // also ends a call for which no connection opens
      return slotMap.findNodes(encodedKey);
    }
    try {
      if (!slotMap.findShard(encodedKey)) {
        // All keys share this queue until the first slot map has loaded, so a debit leaves it before it sends anything.
        const startupQueue = getDebitQueue(encodedKey);
        await startupQueue.beginDebit(signal, MAX_DEBIT_DURATION_MS);
        await retryCall(signal, listNodes, isFinal, async () => {}).finally(() => startupQueue.endDebit(false));
      }
      const queue = getDebitQueue(encodedKey);
      await queue.beginDebit(signal, Math.max(startTime + MAX_DEBIT_DURATION_MS - performance.now(), 0));
      const call = retryCall(signal, listNodes, isFinal, (address) => writers.executeCommand(address, command, checkDeadline));
      call.then(() => queue.endDebit(true), (error) => queue.endDebit(library.isErrorReply(error)));
      return parseDecision(await call);
    } catch (/** @type {any} */ error) {
      // Any other error, such as OOM, describes the last attempt alone, and an earlier one may have succeeded.
      throw /^(NOKEY|BADVALUE|IDCONFLICT) /.test(error.message) ? error : new UnknownOutcomeError(`outcome unknown: ${error}`, { cause: error });
    }
  }

  try {
    if (!isLazy) await slotMap.refreshShards(() => isClosed);
  } catch (error) {
    close();
    throw new Error(`fetch the slot map: ${error}`, { cause: error });
  }
  void refreshPeriodically();
  return { get, debit, close };
}
