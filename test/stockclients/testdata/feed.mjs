// feed.mjs DIRECTORY PORT: as feed.py, with ioredis.
import { createRequire } from "node:module";
import { resolve } from "node:path";

const [directory, port] = process.argv.slice(2);
const library = createRequire(resolve(directory, "package.json"))("ioredis");
const cluster = new library.Cluster([{ host: "127.0.0.1", port }]);

let recordCount = 0;
for (const stream of await cluster.call("FEEDS")) {
  for (let cursor = "0", reply; (reply = await cluster.xread("COUNT", 100, "BLOCK", 10, "STREAMS", stream, cursor)); ) {
    for (const [id, fields] of reply[0][1]) {
      cursor = id;
      if (fields[fields.indexOf("command") + 1] === "set") recordCount++;
    }
  }
}
console.log(`${recordCount}`);
process.exit(0);
