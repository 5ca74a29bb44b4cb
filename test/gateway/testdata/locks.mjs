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
    const createRedlock = () => new (requirePackage(libraryName))([client], { retryCount: 0 });
    const isAcquired = (/** @type {Error} */ error) => (error.name === "LockError" ? false : Promise.reject(error));
    return {
      acquire: async (key, worker) => Boolean((locks[worker] = await createRedlock().lock(key, lockMilliseconds).catch(isAcquired))),
      extend(_, worker) {
        // The library throws the same error for a denial as for an error reply, but also emits the latter.
        let hasErrorReply = false;
        locks[worker].redlock.on("clientError", () => (hasErrorReply = true));
        return locks[worker].extend(lockMilliseconds).then(() => true, (/** @type {Error} */ error) => hasErrorReply && Promise.reject(error));
      },
      release: (_, worker) => locks[worker].unlock().then(() => true),
    };
  },
  async "redis-semaphore"() {
    // One late or uncertain refresh lets a mutex expire. Only a loss before that expiry ends this process.
    const createMutex = (/** @type {string} */ key) => {
      let renewalTime = performance.now();
      const onLockLost = (/** @type {Error} */ error) => {
        if (performance.now() < renewalTime + lockMilliseconds) {
          throw error;
        }
      };
      const mutex = new (requirePackage(libraryName).Mutex)(client, key, { lockTimeout: lockMilliseconds, acquireAttemptsLimit: 1, onLockLost });
      const refreshMutex = mutex._refresh.bind(mutex);
      mutex._refresh = async () => {
        const startTime = performance.now();
        const isRenewed = await refreshMutex();
        renewalTime = isRenewed ? startTime : renewalTime;
        return isRenewed;
      };
      return mutex;
    };
    // The library's refresh timer catches no error, so an application needs this handler, as it does for READONLY of Valkey.
    process.on("unhandledRejection", (error) => {
      if (!(error instanceof Error && error.message.startsWith("UNCERTAIN"))) {
        throw error;
      }
    });
    return {
      acquire: (key, worker) => (locks[worker] = createMutex(key)).tryAcquire(),
      // The library calls this method from a timer.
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
