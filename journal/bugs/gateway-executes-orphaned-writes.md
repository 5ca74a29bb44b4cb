# Writes of a closed connection executed after an outage

The gateway dropped the held writes of a closed connection, because the client has probably resent them. It missed two cases: it saw the close only by reading, which a deep pipeline or a transaction pauses, and a write behind a held read began its 250 ms only after that read.

It now polls a paused socket for the close, and any request that has waited marks the whole session.

## Open: a close behind a full socket

The client's FIN follows its unsent data, so no poll shows it. The first replies after the outage cause a reset, and the writes that were admitted until then execute: 39 in one run of `abandoned_pipeline_executes_after_outage`.
These remedies were examined, and none was built:

| Remedy | Obstacle |
|---|---|
| Provoke the reset earlier | A closed socket resets only at new data, and not at a keepalive. RESP2 has no byte that a client ignores, and the replies of a write share no prefix. An urgent byte becomes data behind a firewall that clears its flag |
| Read on during the outage | A client that blocks in its send fills any bounded buffer before it gives up |
| Read on when the shard returns | It needs the client's whole send buffer, 4 MiB by default and more behind a proxy, for each such connection. 64 of them fill the buffers of a loop, which evicts live clients |
| Refuse the writes of a full socket | Every bulk load would fail in an election or a slow handover |
