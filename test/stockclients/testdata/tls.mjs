// @ts-check
// Calls resetSocket on an open TLS socket. Argument: the port.
import { once } from "node:events";
import { connect } from "node:tls";
import { resetSocket } from "../../../examples/clients/node/connections.js";

const socket = connect({ host: "127.0.0.1", port: Number(process.argv[2]) });
await once(socket, "connect");
console.log(socket.readyState);
resetSocket(socket);
socket.destroy();
