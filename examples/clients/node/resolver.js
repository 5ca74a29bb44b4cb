// @ts-check
import dns from "node:dns";
import { setTimeout as sleep } from "node:timers/promises";
import { ATTEMPT_TIMEOUT_MS } from "./retry.js";

/** How long a lookup may take before connections use the result of an earlier one. */
const STALE_ADDRESS_DELAY_MS = 100;
/** How long the result of a lookup is current. It lets the next attempt use a result that came too late. */
const ADDRESS_TTL_MS = ATTEMPT_TIMEOUT_MS;

/** @typedef {{ addresses: dns.LookupAddress[], expiryTime: number, lookup?: Promise<void>, lookupTimeout?: Promise<void> }} HostEntry */

/** Keeps the last addresses of each host, so that connections open while name servers are slow or down. */
export class HostResolver {
  /** @type {Map<string, HostEntry>} */
  #hosts = new Map();

  /**
   * Returns a value for the option lookup of net.connect.
   * @param {() => void} onStale runs before the socket gets addresses that may belong to another machine by now
   * @returns {import("node:net").LookupFunction}
   */
  createLookup(onStale) {
    return (host, options, callback) => {
      this.#resolveHost(host, options).then(
        ({ addresses, isStale }) => {
          if (isStale) onStale();
          callback(null, options.all ? addresses : addresses[0].address, addresses[0].family);
        },
        (error) => callback(error, []),
      );
    };
  }

  /**
   * Runs one lookup of host at a time, because each occupies a thread of a small pool.
   * @param {string} host
   * @param {dns.LookupOptions} options
   */
  async #resolveHost(host, options) {
    const [entry, now] = [this.#hosts.get(host) ?? { addresses: [], expiryTime: 0 }, performance.now()];
    this.#hosts.set(host, entry);
    if (now > entry.expiryTime) {
      if (!entry.lookup) {
        entry.lookupTimeout = sleep(STALE_ADDRESS_DELAY_MS, undefined, { ref: false });
        entry.lookup = dns.promises
          .lookup(host, { ...options, all: true })
          .then((addresses) => void Object.assign(entry, { addresses, expiryTime: performance.now() + ADDRESS_TTL_MS }))
          .finally(() => (entry.lookup = undefined));
      }
      await (entry.addresses.length === 0 ? entry.lookup : Promise.race([entry.lookup, entry.lookupTimeout]).catch(() => {}));
    }
    return { addresses: entry.addresses, isStale: now > entry.expiryTime };
  }
}
