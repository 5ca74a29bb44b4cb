# A write overtook the reads of a large value in flight

**Found by** a model tester of the clients. Without a fault, a pipeline of a `SET` of 1 MB, 100 `GET`s and a `DEL` got `TRYAGAIN` for 6 to 26 reads, whose retries would follow the `DEL`.

**Cause.** A write is pipelined only if the replies before it are small. Their size was judged by the present values, without the `SET` in flight.

**Fix.** Each key counts as at least the size of the connection's largest write in flight.

**Tests.** `TestWriteWaitsForTheReadsOfALargeValueInFlight`. On real processes, no read of three such pipelines is refused.

**Cost.** A write behind a large write and a read waits for one more commit. The documented limit of 64 MiB still applies if another connection enlarges the values within that commit.
