// transaction.mjs DIRECTORY PACKAGE PORT KEY COMMAND...: as transaction.py, without WATCH.
import { execFileSync } from "node:child_process";
import { createRequire } from "node:module";
import { resolve } from "node:path";

const [directory, packageName, port, key, program, ...programArguments] = process.argv.slice(2);
const library = createRequire(resolve(directory, "package.json"))(packageName);
const isIoredis = packageName === "ioredis";
const cluster = isIoredis
  ? new library.Cluster([{ host: "127.0.0.1", port }])
  : await library.createCluster({ rootNodes: [{ url: `redis://127.0.0.1:${port}` }] }).connect();

async function incrementTwice() {
  const replies = await cluster.multi().incr(key).set(`{${key}}large`, "x".repeat(200_000)).incr(key).exec();
  return isIoredis ? replies[2][1] : replies[2];
}

const before = await incrementTwice();
execFileSync(program, programArguments);
console.log(before, await incrementTwice());
process.exit();
