# The Go client reported an expired request up to 50 ms late

**Found by** a model tester. `leasekv bench --write-timeout=1ns` had a write p50 of 28 ms with `--driver=client`, and of 0.08 ms with `--driver=loop`.

**Cause.** A connection's writer fails the requests that expired in the queue, but it did not run their handlers. They waited for the shard's next reply or monitor tick.
The first guess, `Router.SubmitRequest`, was wrong: it only wakes the writer.

**Fix.** The writer starts a goroutine for those handlers. `Submit` still runs none, and `Close` waits for them.

**Test.** `TestRequestThatExpiresInTheWriterFailsWithoutAnotherEvent`.

**Cost.** One goroutine for each batch that has expired requests.
