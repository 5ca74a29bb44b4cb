# A connection that a proxy did not forward was never replaced

Found by a model tester.

- **Symptom.** Proxies between the nodes kept their connections open without forwarding. The shard was down until a node restarted.
- **Cause.** Only TCP's timeouts detected a dead connection, and the proxy's kernel satisfied them.
- **Fix.** In peer protocol 4, a node that has received bytes and sends nothing answers with an ack frame within one tick (E/12, from 0.25 to 1 s). A sender without input for six ticks dials again,
  and switches once the handshake completes. Waiting for Raft's answers was rejected: hints have none, a loading node sends none, and on a slow link a large frame would be cut off for ever.
- **Tests.** `TestUnansweredConnectionIsReplaced`. Its neighbours check that acks end, and that earlier versions get none.
- **Result.** On real processes, debits resumed after 4.6 and 4.9 s.
- **Cost and limits.** One small frame for each one-way exchange. A node that was paused for six ticks may have to reconnect. Connections to earlier releases are not covered.
