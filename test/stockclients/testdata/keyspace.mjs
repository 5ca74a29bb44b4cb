// keyspace.mjs DIRECTORY PACKAGE PORT COMMAND...: as keyspace.py. Like many applications, it keeps the cursor in a Number.
import { execFileSync } from "node:child_process";
import { createRequire } from "node:module";
import { resolve } from "node:path";

const [directory, packageName, port, program, ...programArguments] = process.argv.slice(2);
const library = createRequire(resolve(directory, "package.json"))(packageName);
const maxPageCount = 1000;

/** @returns {Promise<Array<(command: string[]) => Promise<any>>>} a function for each master that sends it a command */
async function connectToMasters() {
  if (packageName === "ioredis") {
    const cluster = new library.Cluster([{ host: "127.0.0.1", port }], { lazyConnect: true });
    await cluster.connect();
    return cluster.nodes("master").map((node) => (command) => node.call(...command));
  }
  const cluster = await library.createCluster({ rootNodes: [{ url: `redis://127.0.0.1:${port}` }] }).connect();
  const nodes = await Promise.all(cluster.masters.map((master) => cluster.nodeClient(master)));
  return nodes.map((node) => (command) => node.sendCommand(command));
}

const keys = new Set();
let keyCount = 0;
let pageCount = 0;
for (const sendCommand of await connectToMasters()) {
  let cursor = 0;
  do {
    const [nextCursor, page] = await sendCommand(["SCAN", String(cursor)]);
    cursor = Number(nextCursor);
    page.forEach((key) => keys.add(key));
    if (++pageCount === 1) execFileSync(program, programArguments);
    if (pageCount > maxPageCount) throw new Error(`the scan did not end within ${maxPageCount} pages`);
  } while (cursor !== 0);
  keyCount += await sendCommand(["DBSIZE"]);
}
console.log(`${keys.size} ${keyCount}`);
process.exit(0);
