// @ts-check
import calculateSlot from "cluster-key-slot";
import { ATTEMPT_TIMEOUT_MS, parseRedirect, retryCall } from "./retry.js";

const FETCH_TIMEOUT_MS = 10_000;

/** @typedef {{ firstSlot: number, lastSlot: number, addresses: string[] }} Shard addresses starts with the leader */

/** @type {(entry: any[]) => Shard} */
const parseShard = ([firstSlot, lastSlot, ...nodes]) => ({
  firstSlot: Number(firstSlot),
  lastSlot: Number(lastSlot),
  addresses: nodes.map(([host, port]) => `${host}:${port}`),
});

/** @type {(info: string) => string} */
const parseIdentity = (info) => String(info.match(/^(cluster_id|origin_id):.*/gm));

/** @type {(shards: Shard[]) => string[]} */
const listAddresses = (shards) => shards.flatMap((shard) => shard.addresses);

/** @type {(address: string) => string} */
const parseHost = (address) => address.replace(/[[\]]|:\d+$/g, "");

/**
 * A generated cluster file of N nodes has consecutive client ports, and peer ports that are N higher.
 * If that still holds for N members, no node has moved.
 * @param {string} seed
 * @param {string} members the reply to CLUSTER NODES
 */
function mayHaveMoved(seed, members) {
  const port = Number(seed.split(":").at(-1));
  const memberPorts = [...members.matchAll(/:(\d+)@(\d+)/g)].map((match) => match.slice(1).map(Number));
  const isNearby = memberPorts.some(([clientPort]) => Math.abs(port - clientPort) < memberPorts.length);
  const isAsGenerated = memberPorts.every(([clientPort, peerPort]) => peerPort === clientPort + memberPorts.length);
  return members.includes(` ${parseHost(seed)}:`) && isNearby && !isAsGenerated;
}

/** Chooses the first slot map, because a reused address can lead to another cluster or a restored copy. */
class SeedComparison {
  /** @type {Map<string, string>} the identity of each address that has answered */
  identities = new Map();
  /** @type {number | undefined} */
  #startTime;

  /**
   * Accepts a cluster that most seeds belong to. If half do, or the seeds are aliases or have moved off its other
   * machines, it must be the only one that answers within ATTEMPT_TIMEOUT_MS.
   * @param {string[]} seeds
   * @param {string} address of the responding node
   * @param {string} identity
   * @param {string} members the reply to CLUSTER NODES, which unlike the slot map includes the unreachable members
   */
  checkCluster(seeds, address, identity, members) {
    const unlisted = seeds.filter((seed) => !members.includes(` ${seed.replace(/[[\]]/g, "")}@`));
    const unmatched = unlisted.filter((seed) => this.identities.get(seed) !== identity);
    if (2 * unmatched.length < seeds.length) return;
    this.#startTime ??= performance.now();
    const unknown = unmatched.filter((seed) => parseHost(seed) === parseHost(address) || !mayHaveMoved(seed, members));
    const isUndecidable = 2 * unknown.length <= seeds.length || unlisted.length === seeds.length;
    const hasConflict = unmatched.some((seed) => this.identities.has(seed));
    if (isUndecidable && !hasConflict && performance.now() - this.#startTime >= ATTEMPT_TIMEOUT_MS) return;
    throw new Error(`the seeds ${unmatched} do not belong to the cluster ${identity}: remove retired ones`);
  }
}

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

  /** @param {string | Buffer} key */
  findShard(key) {
    const slot = calculateSlot(key);
    return this.#shards.find((shard) => shard.firstSlot <= slot && slot <= shard.lastSlot);
  }

  /** @param {string | Buffer} key */
  findNodes(key) {
    return this.findShard(key)?.addresses ?? [];
  }

  /**
   * @param {string} address
   * @param {string} info the reply to INFO
   */
  checkIdentity(address, info) {
    const identity = parseIdentity(info);
    if (identity !== this.#identity) throw new Error(`the last known address of ${address} has the identity ${identity}, expected ${this.#identity}`);
  }

  /**
   * Asks the nodes of the last map, from a random one, before the seeds, whose machines may have been replaced.
   * @param {() => boolean} isClosed
   */
  async refreshShards(isClosed) {
    const members = listAddresses(this.#shards);
    const addresses = [...members.splice(Math.floor(Math.random() * members.length)), ...members, ...this.#seeds];
    const comparison = new SeedComparison();
    const fetched = await retryCall(AbortSignal.timeout(FETCH_TIMEOUT_MS), () => addresses, isClosed, (address) => this.#fetchShards(address, comparison));
    [this.#identity, this.#shards] = [fetched.identity, fetched.shards];
  }

  /**
   * @param {string} address
   * @param {SeedComparison} comparison
   */
  async #fetchShards(address, comparison) {
    const info = await this.#connections.executeCommand(address, ["INFO", "cluster"]);
    const identity = parseIdentity(info);
    comparison.identities.set(address, identity);
    const entries = await this.#connections.executeCommand(address, ["CLUSTER", "SLOTS"]).catch(async (error) => {
      // A node that is cut off from its shard refuses the map, but redirects a key of another shard.
      const redirect = await this.#connections.executeCommand(address, ["EXISTS", String(Math.random())]).catch((refusal) => refusal);
      throw parseRedirect(redirect) ? redirect : error;
    });
    const shards = entries.map(parseShard);
    if (this.#shards.length === 0) {
      comparison.checkCluster(this.#seeds, address, identity, String(await this.#connections.executeCommand(address, ["CLUSTER", "NODES"])));
    } else if (identity !== this.#identity && !this.#isReplacedBy(shards)) {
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
