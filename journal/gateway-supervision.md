# Supervising the gateway

**Problem.** A gateway is the only address that its clients know, so no restart or upgrade may close its port. It has no admin port, and an upgrade restarted the supervisor, whose children die with it.

| How `restart` reaches a gateway | Result |
|---|---|
| An admin port for the gateway | One more port on each machine, with its own TLS and limits |
| A command on the monitor port | That port may be off. Every `restart` would also close the TLS connections, which cannot be handed over |
| **The supervisor compares the gateway's inputs whenever a node exits** | No new command. The gateway changes exactly when the nodes can, and only if its binary or settings differ. The same rule turns gateways on |

The supervisor holds a socket pair with each gateway. The event loop answers it, so a reply proves more than `/proc` does, and needs no login as `INFO` would. Injected faults travel the same way.

| Upgrading the supervisor | Result |
|---|---|
| Let the gateway outlive it | systemd and containers end it anyway, and a killed supervisor would leave a process behind |
| Socket activation | Keeps only the listener, and only under systemd |
| **`execve` on SIGUSR2** | The gateway stays a child of the same process, and the new program replaces it as usual |

`execve` ends all other threads, and the parent-death signal follows the thread that forked. So one locked thread starts all gateways, and also calls `execve`.

`/gatewayz` ignores the state of the shards. They look the same from every gateway, so one failed shard would take all gateways out of a load balancer.
