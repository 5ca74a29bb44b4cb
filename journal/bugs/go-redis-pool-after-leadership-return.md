# Pooled connections of go-redis fail calls when the leadership returns

**Partly fixed. Found by** a model tester of the [malformed line](go-redis-splits-interrupted-pipeline.md). With TLS, 12 pipelines failed with a parse error in 25 transfers.

**Cause.** go-redis does not check an idle TLS connection for a close. Its next call, however late, read the malformed line, and that error is not retried.

**Fix.** A node resets an idle connection once the line is acknowledged. The next call then fails to write, which go-redis retries. A client that already waits for replies still reads the line.

**Tests.** `TestIdleConnectionIsResetAfterTheMalformedReply`. On real processes, no parse error occurred in 50 transfers.

**Cost.** None measured. A call that starts within about 10 ms of the close, or behind a proxy that does not forward the reset, can still read the line.

## What remains

Each pooled connection with a refusal costs one of go-redis's four attempts. With a long pipeline among short ones, 8 of 12,234 calls failed with `MOVED` in 19 transfers (`stock_calls_after_leadership_return`, variant `pool`). 199cdc2 failed 5, and a048044 none.

A returned leader that closes these connections after 10 ms without input was tried. Without TLS as many calls failed, and with TLS 90 instead of 2.
