// @ts-check
import calculateSlot from "cluster-key-slot";
import { parseRedirect, retryCall } from "./retry.js";

const FETCH_TIMEOUT_MS = 10_000;

/** @typedef {{ firstSlot: number, lastSlot: number, addresses: string[] }} Shard addresses starts with the leader */

/** @type {(entry: any[]) => Shard} */
const parseShard = ([firstSlot, lastSlot, ...nodes]) => ({
  firstSlot: Number(firstSlot),
  lastSlot: Number(lastSlot),
  addresses: nodes.map(([host, port]) => `${host}:${port}`),
});

/** @type {(shards: Shard[]) => string[]} */
const listAddresses = (shards) => shards.flatMap((shard) => shard.addresses);

export class SlotMap {
  /** @type {Shard[]} */
  #shards = [];
  /** Differs between clusters, and between a cluster and its restored copy. */
  #identity = "";
  #seeds;
  #connections;

  /**
   * @param {string[]} seeds
   * @param {import("./connections.js").ConnectionSet} connections
   */
  constructor(seeds, connections) {
    this.#seeds = seeds;
    this.#connections = connections;
  }

  /** @param {string} key */
  findNodes(key) {
    const slot = calculateSlot(key);
    return this.#shards.find((shard) => shard.firstSlot <= slot && slot <= shard.lastSlot)?.addresses ?? [];
  }

  /**
   * Asks the nodes of the last map, from a random one, before the seeds, whose machines may have been replaced.
   * @param {() => boolean} isClosed
   */
  async refreshShards(isClosed) {
    const members = listAddresses(this.#shards);
    const addresses = [...members.splice(Math.floor(Math.random() * members.length)), ...members, ...this.#seeds];
    const fetched = await retryCall(AbortSignal.timeout(FETCH_TIMEOUT_MS), () => addresses, isClosed, (address) => this.#fetchShards(address));
    [this.#identity, this.#shards] = [fetched.identity, fetched.shards];
  }

  /** @param {string} address */
  async #fetchShards(address) {
    const info = await this.#connections.executeCommand(address, ["INFO", "cluster"]);
    const entries = await this.#connections.executeCommand(address, ["CLUSTER", "SLOTS"]).catch(async (error) => {
      // A node that is cut off from its shard refuses the map, but redirects a key of another shard.
      const redirect = await this.#connections.executeCommand(address, ["EXISTS", String(Math.random())]).catch((refusal) => refusal);
      throw parseRedirect(redirect) ? redirect : error;
    });
    const [identity, shards] = [String(info.match(/^(cluster_id|origin_id):.*/gm)), entries.map(parseShard)];
    if (this.#shards.length > 0 && identity !== this.#identity && !this.#isReplacedBy(shards)) {
      throw new Error(`${address} has the identity ${identity}, expected ${this.#identity}`);
    }
    return { identity, shards };
  }

  /**
   * Whether shards has most of the addresses of a present shard, as after a restore on the same machines.
   * A restored copy or another cluster can answer at a single reused address.
   * @param {Shard[]} shards
   */
  #isReplacedBy(shards) {
    const [addresses, members] = [listAddresses(shards), this.#shards[0].addresses];
    return 2 * members.filter((address) => addresses.includes(address)).length > members.length;
  }
}
