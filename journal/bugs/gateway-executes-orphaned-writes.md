# Writes of a closed connection executed after an outage

The gateway dropped the held writes of a closed connection, because the client has probably resent them. It missed two cases: it saw the close only by reading, which a deep pipeline or a transaction pauses, and a write behind a held read began its 250 ms only after that read.

It now polls a paused socket for the close, and any request that has waited marks the whole session.

## A close behind a full socket

The client's FIN follows its unsent data, so no poll shows it. The first reply after the outage causes a reset, and the writes that were admitted until then executed: 5,338 in each of three runs on processes, with distinct keys.

**Fix.** Once a write has waited 250 ms in an outage of its shard, and the socket may be full, the session sends only its first request. The others follow 250 ms after its next reply, unless a reset has closed the connection. One write executed in each of three runs, and 60,000 increments of a live client kept their order.

**Tests.** `TestOnlyTheFirstRequestOfAFullSocketExecutesBeforeItsResetCanArrive` and `TestCloseProbesKeepTheOrderAndAnswerEveryRequest`.

**Cost.** A bulk load loses about 300 ms after each outage. While its first request waits for a failed shard, its writes to a shard that has recovered wait too. [That first made them fail](close-probe-fails-bulk-loads.md).

## A gateway without a slot map

**Found by** a model checker of the probe. Clients closed while their gateway, which had started in the outage, waited for its first slot map. 86 writes of each executed afterwards, with a full socket or without.

**Cause.** The first attempt of a request restarts its timeout, and so hid that wait from both checks.

**Fix.** A session checks for the close while it waits for the map, and the probe counts from the arrival. Now no write executes, or one behind a full socket.

**Tests.** `TestWritesOfAClosedConnectionDoNotOutlastTheWaitForASlotMap` and `TestWaitForTheFirstSlotMapStartsAProbe`.

## A close behind other buffers

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a reload with TLS, 4,171 abandoned writes executed | The probe began at 16 KiB of unread input, more than the relay's Unix socket holds in small writes. The blocked relay also missed the reset | Any unread input starts it, and a blocked relay polls for a reset | `TestRelayPassesOnTheCloseOfAClientWithAFullSocket` |
| By reading: more executed if the reset took over 250 ms | The probe ended by time alone | The 250 ms begin once the reply is acknowledged, which a closed socket never does | `TestProbeLastsUntilItsReplyIsAcknowledged` |
| By reading: also in a second silence within a minute | The limit that [protects slow shards](close-probe-fails-bulk-loads.md) | A write that is answered within 250 ms lifts it | `TestSecondOutageStartsAProbe` |

## Open: the first write

`abandoned_pipeline_executes_after_outage` shows it. A closed socket and a blocked sender emit the same segments until they get new data, or until their send buffer is drained. The only data that a RESP2 client accepts is the reply to its first request, which is either a result or a refusal.
So a gateway must execute that write, refuse it to live clients too, or buffer an amount that only the client's kernel knows:

| Remedy | Obstacle |
|---|---|
| Provoke the reset earlier | A closed socket resets only at new data, and not at a keepalive. RESP2 has no byte that a client ignores, and the replies of a write share no prefix. An urgent byte becomes data behind a firewall that clears its flag |
| Read on during the outage | A client that blocks in its send fills any bounded buffer before it gives up |
| Read on when the shard returns | It needs the client's whole send buffer, 4 MiB by default and more behind a proxy, for each such connection. 64 of them fill the buffers of a loop, which evicts live clients |
| Refuse the writes of a full socket | Every bulk load would fail in an election or a slow handover |
| Send the first byte of the expected reply | An error could then not be sent, so a live client would lose its connection |

A client that sets [`CLIENT TIMEOUT`](../client-timeout.md) below its own timeout has chosen the refusal, and none of its held writes executes.
