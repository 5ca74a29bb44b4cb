// @ts-check
import { TLSSocket } from "node:tls";
import { ATTEMPT_TIMEOUT_MS, isRetryableReply } from "./retry.js";

/** How long a connection that takes no more commands still waits for replies. See MAX_DEBIT_DURATION_MS. */
const CLOSE_DELAY_MS = 20_000;
/** A node refuses the debits of a connection that is older than WRITE_DEADLINE_MS, so it is replaced after WRITER_LIFETIME_MS. */
const WRITE_DEADLINE_MS = 25_000;
const WRITER_LIFETIME_MS = 20_000;

/**
 * One connection of a Redis library, which must neither reconnect nor queue commands while it is not open.
 * @typedef {object} NodeClient
 * @property {Promise<unknown>} opening settles once the connection is open
 * @property {(command: (string | Buffer)[]) => Promise<any>} executeCommand returns integers as strings, which are exact
 * @property {() => void} closeClient
 *
 * @typedef {object} Library
 * @property {(host: string, port: number, isReader: boolean, lookup: import("node:net").LookupFunction) => NodeClient} connectNode sends READONLY if isReader
 * @property {(error: unknown) => boolean} isErrorReply
 * @property {(value: unknown) => unknown} [convertArgument] returns the string that the library sends for value, or else value
 */

/**
 * Discards the socket's unacknowledged data. After a plain close, the kernel retransmits an abandoned debit for minutes.
 * Node.js cannot reset a TLS socket, so there only CLIENT DEADLINE stops such a debit.
 * @param {import("node:net").Socket | undefined} socket
 */
export function resetSocket(socket) {
  if (socket?.readyState === "open" && !(socket instanceof TLSSocket)) socket.resetAndDestroy();
}

/**
 * Makes the node refuse a debit that a proxy or a pause has delayed.
 * @param {NodeClient} client
 */
async function setWriteDeadline(client) {
  try {
    const nodeTimeMs = Number(await client.executeCommand(["CLIENT", "DEADLINE", "0"]));
    await client.executeCommand(["CLIENT", "DEADLINE", String(nodeTimeMs + WRITE_DEADLINE_MS)]);
  } catch (error) {
    if (!String(error).includes("unknown subcommand")) throw error; // an earlier release lacks the command
  }
}

class Connection {
  /** It takes no more commands, and closes after the pending ones, or after CLOSE_DELAY_MS. */
  isRetired = false;
  #pendingCount = 0;
  isClosed = false;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #closeTimer;
  #lifetimeTimer;
  #opening;
  #client;
  #mustRetire;

  /**
   * @param {NodeClient} client
   * @param {boolean} isReader
   * @param {(error: any) => boolean} mustRetire takes the error of a command
   */
  constructor(client, isReader, mustRetire) {
    this.#client = client;
    this.#mustRetire = mustRetire;
    this.#opening = isReader ? client.opening : client.opening.then(() => setWriteDeadline(client));
    this.#opening.catch(() => this.#retireConnection());
    if (!isReader) this.#lifetimeTimer = setTimeout(() => this.#retireConnection(), WRITER_LIFETIME_MS);
  }

  /**
   * @param {(string | Buffer)[]} command
   * @param {() => void} checkDeadline
   */
  async executeCommand(command, checkDeadline) {
    const timer = setTimeout(() => this.#retireConnection(), ATTEMPT_TIMEOUT_MS);
    this.#pendingCount++;
    try {
      await this.#opening;
      checkDeadline();
      return await this.#client.executeCommand(command).catch((error) => {
        if (this.#mustRetire(error)) this.#retireConnection();
        throw error;
      });
    } finally {
      clearTimeout(timer);
      if (--this.#pendingCount === 0 && this.isRetired) this.closeConnection();
    }
  }

  #retireConnection() {
    this.isRetired = true;
    if (this.#pendingCount === 0) this.closeConnection();
    else if (!this.isClosed) this.#closeTimer ??= setTimeout(() => this.closeConnection(), CLOSE_DELAY_MS);
  }

  closeConnection() {
    if (this.isClosed) return;
    this.isClosed = true;
    clearTimeout(this.#closeTimer);
    clearTimeout(this.#lifetimeTimer);
    this.#client.closeClient();
  }
}

/** Holds a connection to each node in use. */
export class ConnectionSet {
  /** @type {Map<string, Connection[]>} the newest first; the others are retired */
  #connections = new Map();
  #isClosed = false;
  #library;
  #isReader;
  #resolver;
  #checkIdentity;

  /**
   * @param {Library} library
   * @param {boolean} isReader
   * @param {import("./resolver.js").HostResolver} resolver
   * @param {(address: string, info: string) => void} checkIdentity throws if info, a reply to INFO, is from another cluster
   */
  constructor(library, isReader, resolver, checkIdentity) {
    this.#library = library;
    this.#isReader = isReader;
    this.#resolver = resolver;
    this.#checkIdentity = checkIdentity;
  }

  /**
   * Retires the connection if it fails, leaves command unanswered for ATTEMPT_TIMEOUT_MS, or refuses a write,
   * after which the node executes no other write on it.
   * @param {string} address
   * @param {(string | Buffer)[]} command
   * @param {() => void} checkDeadline runs once the connection is open, and throws if command must not be sent
   */
  async executeCommand(address, command, checkDeadline = () => {}) {
    if (this.#isClosed) throw new Error("the store is closed");
    let connections = this.#connections.get(address) ?? [];
    if (connections.length === 0 || connections[0].isRetired) {
      connections = [this.#openConnection(address), ...connections.filter((connection) => !connection.isClosed)];
      this.#connections.set(address, connections);
    }
    return connections[0].executeCommand(command, checkDeadline);
  }

  closeConnections() {
    this.#isClosed = true;
    for (const connection of [...this.#connections.values()].flat()) connection.closeConnection();
  }

  /** @param {string} address */
  #openConnection(address) {
    const separatorIndex = address.lastIndexOf(":");
    let isStale = false;
    const lookup = this.#resolver.createLookup(() => (isStale = true));
    const client = this.#library.connectNode(address.slice(0, separatorIndex), Number(address.slice(separatorIndex + 1)), this.#isReader, lookup);
    const opening = client.opening.then(async () => isStale && this.#checkIdentity(address, await client.executeCommand(["INFO", "cluster"])));
    /** @type {(error: any) => boolean} */
    const mustRetire = (error) => !this.#library.isErrorReply(error) || (!this.#isReader && isRetryableReply(error.message));
    return new Connection({ ...client, opening }, this.#isReader, mustRetire);
  }
}
