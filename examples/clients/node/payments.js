// @ts-check
import { throwWriteError } from "./retry.js";

/** @typedef {(signal: AbortSignal, key: string, command: string[]) => Promise<any>} Sender retries through failovers */
/** @typedef {{ isApproved: boolean, amount: number, reason: string, key: string | null, balances: number[] }} Authorization */
/** @typedef {{ status: string, amount: number }} Outcome */

/** @type {(reply: any) => Authorization} */
const parseAuthorization = ([approved, amount, reason, key, balances]) => ({ isApproved: approved === 1, amount, reason, key, balances });

/** @type {(reply: any) => Outcome} */
const parseOutcome = ([status, amount]) => ({ status, amount });

/**
 * Returns the commands of docs/spending-limits.md. Each takes effect at most once for each request ID.
 * They use FCALL, whose keys every library can find.
 * @param {Sender} sendRead
 * @param {Sender} sendWrite
 */
export function createPayments(sendRead, sendWrite) {
  /** @type {(signal: AbortSignal, name: string, keys: string[], ...rest: (string | number)[]) => Promise<any>} */
  const callFunction = (signal, name, keys, ...rest) => sendWrite(signal, keys[0], ["fcall", name, keys.length, ...keys, ...rest].map(String)).catch(throwWriteError);

  return {
    /**
     * Charges all keys or none. The options are those of AUTHORIZE, such as "HOLD", 600.
     * @type {(signal: AbortSignal, keys: string[], amount: number, requestId: string, ...options: (string | number)[]) => Promise<Authorization>}
     */
    authorize: (signal, keys, amount, requestId, ...options) => callFunction(signal, "authorize", keys, amount, requestId, ...options).then(parseAuthorization),

    /** @type {(signal: AbortSignal, key: string, amount: number, requestId: string) => Promise<Outcome>} */
    capture: (signal, key, amount, requestId) => callFunction(signal, "capture", [key], amount, requestId).then(parseOutcome),

    /** @type {(signal: AbortSignal, key: string, requestId: string) => Promise<Outcome>} */
    void: (signal, key, requestId) => callFunction(signal, "void", [key], requestId).then(parseOutcome),

    /** @type {(signal: AbortSignal, key: string, requestId: string) => Promise<Outcome>} */
    getOutcome: (signal, key, requestId) => sendRead(signal, key, ["fcall_ro", "outcome", "1", key, requestId]).then(parseOutcome),

    /** @type {(signal: AbortSignal, key: string, value: string, requestId: string) => Promise<void>} */
    setOnce: (signal, key, value, requestId) => sendWrite(signal, key, ["set", key, value, "ID", requestId]).then(() => {}, throwWriteError),

    /**
     * Subtracts amount, even below 0, and returns the balance.
     * @type {(signal: AbortSignal, key: string, amount: number, requestId: string) => Promise<number>}
     */
    lowerLimit: (signal, key, amount, requestId) => callFunction(signal, "debit", [key], amount, requestId, "FORCE").then(([, remaining]) => remaining),
  };
}
