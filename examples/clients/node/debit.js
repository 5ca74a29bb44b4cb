// @ts-check
// Debits a card through a gateway on the same host, with ioredis: node debit.js PORT KEY AMOUNT REQUEST_ID
import { setTimeout as sleep } from "node:timers/promises";
import { Redis, ReplyError } from "ioredis";

const TIMEOUT_MS = 20_000;

/**
 * Applies at most once. After the outcome was unknown, repeat it with the same requestId, or send VOID.
 * @type {(client: Redis, key: string, amount: string, requestId: string) => Promise<{ isApproved: boolean, remaining: bigint }>}
 */
async function debitCard(client, key, amount, requestId) {
  // The wall clock can be set back, and the monotonic one omits a suspend.
  for (const wallStart = Date.now(), monotonicStart = performance.now(); ; ) {
    try {
      const [approved, remaining] = /** @type {string[]} */ (await client.call("DEBIT", key, amount, requestId));
      return { isApproved: approved === "1", remaining: BigInt(remaining) };
    } catch (/** @type {any} */ cause) {
      if (/^(NOKEY|BADVALUE|IDCONFLICT) /.test(cause.message)) throw cause; // The request ID remembers these.
      const isRetryable = /^(TRYAGAIN|UNCERTAIN) /.test(cause.message) || !(cause instanceof ReplyError);
      await sleep(50);
      const elapsedMs = Math.max(Date.now() - wallStart, performance.now() - monotonicStart);
      if (!isRetryable || elapsedMs >= TIMEOUT_MS) throw new Error(`outcome unknown: ${cause}`, { cause });
    }
  }
}

const [port, key, amount, requestId] = process.argv.slice(2);
// The library must not queue or resend a debit, because it could do so after the request ID has expired.
const client = new Redis(Number(port), "127.0.0.1", { enableOfflineQueue: false, maxRetriesPerRequest: 0, commandTimeout: TIMEOUT_MS, stringNumbers: true });
client.on("error", () => {}); // The commands reject too.
const { isApproved, remaining } = await debitCard(client, key, amount, requestId);
console.log(`approved: ${isApproved}, remaining: ${remaining}`);
client.disconnect();
