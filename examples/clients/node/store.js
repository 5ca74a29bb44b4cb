// @ts-check
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

const MIN_ATTEMPT_TIMEOUT_MS = 500;
// These two keep every attempt of a debit within the retention of its request ID.
const MAX_CALL_DURATION_MS = 30_000;
const CONNECTION_LIFETIME_MS = 25_000;
const MAX_IDLE_COUNT = 64;

/** @typedef {{ host: string, port: number }} Address */
/** @typedef {{ opening: Promise<unknown>, executeCommand(command: string[]): Promise<any>, close(): void }} Connection */

/** The debit may have been applied. Repeating its request ID returns the outcome. */
export class UnknownOutcomeError extends Error {}

/**
 * Each attempt has a connection of its own, so that no read waits behind a held write.
 * @param {Address[]} addresses one or more gateways
 * @param {string | undefined} incarnation by default that of a majority of addresses, or of half if the others are silent
 * @param {(address: Address) => Connection} connect
 * @param {Function} ErrorReply the library's class
 */
export function openStore(addresses, incarnation, connect, ErrorReply) {
  /** @type {Connection[]} */
  const idle = [];
  let addressIndex = 0;
  let isClosed = false;
  const closeIdleConnections = () => idle.splice(0).forEach((connection) => connection.close());

  /** @type {string[]} */
  const statedIncarnations = [];

  /** @type {(index: number, actual: string) => void} */
  function verifyGateway(index, actual) {
    statedIncarnations[index % addresses.length] = actual;
    const excessCount = 2 * statedIncarnations.filter((stated) => stated === actual).length - addresses.length;
    if (excessCount > 0 || (excessCount === 0 && index >= addresses.length && statedIncarnations.every((stated) => stated === actual))) incarnation ||= actual;
    if (actual !== incarnation) throw new Error(`the gateway has the incarnation ${actual}, but the store has pinned ${incarnation}`);
  }

  /** CLIENT DEADLINE makes the gateway refuse a debit that the network has delayed. */
  function openConnection() {
    const [index, connection] = [addressIndex, connect(addresses[addressIndex % addresses.length])];
    const setDeadline = (/** @type {number} */ time) => connection.executeCommand(["CLIENT", "DEADLINE", String(time)]);
    const opening = connection.opening.then(async () => {
      verifyGateway(index, await connection.executeCommand(["CLIENT", "INCARNATION"]));
      await setDeadline(Number(await setDeadline(0)) + CONNECTION_LIFETIME_MS);
    }).catch((cause) => {
      // An error reply is no answer to the caller's command, and may come from another server.
      throw new Error(`the handshake failed: ${cause.message}`, { cause });
    });
    return { ...connection, opening };
  }

  /** An attempt may take as long as all before it, so a slow reply is used too. @type {(signal: AbortSignal, command: string[]) => Promise<any>} */
  async function retryCommand(signal, command) {
    // The wall clock can be set back, and the monotonic one omits a suspend.
    const [wallStart, monotonicStart] = [Date.now(), performance.now()];
    const getElapsedMs = () => Math.max(Date.now() - wallStart, performance.now() - monotonicStart);
    for (let elapsedMs = 0; ; ) {
      signal.throwIfAborted();
      const [index, connection] = [addressIndex, idle.pop() ?? openConnection()];
      const attempt = new AbortController();
      const timeoutMs = Math.min(Math.max(elapsedMs, MIN_ATTEMPT_TIMEOUT_MS), MAX_CALL_DURATION_MS - elapsedMs);
      const timeout = Promise.race([sleep(timeoutMs, null, attempt), once(signal, "abort", attempt)]).then(() => Promise.reject(new Error("no reply")));
      try {
        const reply = await Promise.race([connection.opening.then(() => connection.executeCommand(command)), timeout]);
        if (idle.push(connection) > MAX_IDLE_COUNT || isClosed) idle.shift()?.close();
        return reply;
      } catch (/** @type {any} */ error) {
        connection.close();
        if (!/^(TRYAGAIN|UNCERTAIN|ERR max number of clients) /.test(error.message) && error instanceof ErrorReply) throw error;
        if (index === addressIndex) {
          addressIndex++;
          closeIdleConnections();
        }
        await sleep(Math.min(getElapsedMs(), 50));
        if ((elapsedMs = getElapsedMs()) >= MAX_CALL_DURATION_MS || isClosed) throw error;
      } finally {
        attempt.abort();
      }
    }
  }

  return {
    /** @type {(signal: AbortSignal, key: string) => Promise<string | null>} */
    get: async (signal, key) => retryCommand(signal, checkStrings("GET", key)),
    /** @type {(signal: AbortSignal, key: string, amount: number | bigint, requestId: string) => Promise<{ isApproved: boolean, remaining: bigint }>} */
    async debit(signal, key, amount, requestId) {
      if (typeof amount === "number" && !Number.isSafeInteger(amount)) throw new RangeError(`amount is ${amount}, expected a safe integer or a bigint`);
      const [approved, remaining] = await retryCommand(signal, checkStrings("DEBIT", key, String(amount), requestId)).catch((cause) => {
        // Any other error, such as OOM, describes only the last attempt.
        throw /^(NOKEY|BADVALUE|IDCONFLICT) /.test(cause.message) ? cause : new UnknownOutcomeError(`outcome unknown: ${cause}`, { cause });
      });
      return { isApproved: approved === "1", remaining: BigInt(remaining) };
    },
    /** Pending calls end with their present attempt. */
    close() {
      isClosed = true;
      closeIdleConnections();
    },
  };
}

/** ioredis would send every object as "[object Object]", which as a request ID identifies one debit. @type {(...command: string[]) => string[]} */
function checkStrings(...command) {
  const index = command.findIndex((argument) => typeof argument !== "string");
  if (index >= 0) throw new TypeError(`argument ${index} of ${command[0]} has the type ${typeof command[index]}, expected a string`);
  return command;
}
