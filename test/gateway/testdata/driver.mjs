// @ts-check
// driver.mjs LIBRARY PORT: runs the calls on standard input concurrently, on one plain client. libraries_test.go defines the format.
import { createRequire } from "node:module";
import { createInterface } from "node:readline";

const requirePackage = createRequire(new URL("../../../examples/clients/node/package.json", import.meta.url));
const [libraryName, port] = process.argv.slice(2);
const address = { host: "127.0.0.1", port: Number(port) };

/** @type {Record<string, () => Promise<(commands: string[][], isAtomic: boolean) => Promise<unknown[]>>>} */
const connectFunctions = {
  async ioredis() {
    const client = new (requirePackage("ioredis").Redis)(address);
    return async (commands, isAtomic) => {
      const replies = await Promise.all((isAtomic ? [["multi"], ...commands, ["exec"]] : commands).map((command) => client.call(...command)));
      return isAtomic ? replies.at(-1) : replies;
    };
  },
  async "node-redis"() {
    const client = await requirePackage("redis").createClient({ socket: address }).connect();
    return (commands, isAtomic) =>
      isAtomic
        ? commands.reduce((/** @type {any} */ multi, command) => multi.addCommand(command), client.multi()).exec()
        : Promise.all(commands.map((command) => client.sendCommand(command)));
  },
  async "valkey-glide"() {
    const { Batch, GlideClient, Logger } = requirePackage("@valkey/valkey-glide");
    Logger.init("off"); // It would write to standard output.
    // Its default timeout of 250 ms is shorter than a commit on a busy host.
    const client = await GlideClient.createClient({ addresses: [address], requestTimeout: 30_000 });
    return async (commands, isAtomic) => {
      const replies = await client.exec(commands.reduce((/** @type {any} */ batch, command) => batch.customCommand(command), new Batch(isAtomic)), true);
      return replies.map((/** @type {unknown} */ reply) => (typeof reply === "boolean" ? Number(reply) : reply)); // It converts the reply to DELIFEQ.
    };
  },
};

const executePipeline = await connectFunctions[libraryName]();
for await (const line of createInterface({ input: process.stdin })) {
  const { worker, commands, isAtomic } = JSON.parse(line);
  executePipeline(commands, isAtomic).catch((error) => [String(error)]).then((replies) => console.log(JSON.stringify({ worker, replies })));
}
