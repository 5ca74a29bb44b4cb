// @ts-check
// locks.mjs LIBRARY PORT: runs the actions on standard input concurrently, with one limiter or lock. locks_test.go defines them.
import { createRequire } from "node:module";
import { createInterface } from "node:readline";

const requirePackage = createRequire(new URL("../../../examples/clients/node/package.json", import.meta.url));
const [libraryName, port] = process.argv.slice(2);
const client = new (requirePackage("ioredis").Redis)({ host: "127.0.0.1", port: Number(port) });
const [lockMilliseconds, limit, windowSeconds] = [3000, 20, 3600];

/** @type {any[]} Indexed by the worker. */
const locks = [];

/** @type {Record<string, () => Promise<Record<string, (key: string, worker: number) => Promise<boolean>>>>} */
const connectFunctions = {
  async "rate-limiter-flexible"() {
    const limiter = new (requirePackage(libraryName).RateLimiterRedis)({ storeClient: client, points: limit, duration: windowSeconds });
    const isAdmitted = (/** @type {unknown} */ refusal) => (refusal instanceof Error ? Promise.reject(refusal) : false);
    return { consume: (key) => limiter.consume(key).then(() => true, isAdmitted) };
  },
  async "rate-limit-redis"() {
    const store = new (requirePackage(libraryName).RedisStore)({ sendCommand: (/** @type {string[]} */ ...command) => client.call(...command) });
    await store.init({ windowMs: 1000 * windowSeconds });
    return { consume: async (key) => (await store.increment(key)).totalHits <= limit };
  },
  async redlock() {
    const redlock = new (requirePackage(libraryName))([client], { retryCount: 0 });
    const isAcquired = (/** @type {Error} */ error) => (error.name === "LockError" ? false : Promise.reject(error));
    return {
      acquire: async (key, worker) => Boolean((locks[worker] = await redlock.lock(key, lockMilliseconds).catch(isAcquired))),
      extend: (_, worker) => locks[worker].extend(lockMilliseconds).then(() => true),
      release: (_, worker) => locks[worker].unlock().then(() => true),
    };
  },
  async "redis-semaphore"() {
    const options = { lockTimeout: lockMilliseconds, acquireAttemptsLimit: 1, refreshInterval: 0 };
    return {
      acquire: (key, worker) => (locks[worker] = new (requirePackage(libraryName).Mutex)(client, key, options)).tryAcquire(),
      // The library would call this method from a timer, where any error reply is an unhandled rejection.
      extend: (_, worker) => locks[worker]._refresh(),
      release: (_, worker) => locks[worker].release().then(() => true),
    };
  },
};

const actions = await connectFunctions[libraryName]();
for await (const line of createInterface({ input: process.stdin })) {
  const { worker, commands } = JSON.parse(line);
  actions[commands[0][0]](commands[0][1], worker)
    .catch(String)
    .then((reply) => console.log(JSON.stringify({ worker, replies: [reply] })));
}
process.exit(0);
