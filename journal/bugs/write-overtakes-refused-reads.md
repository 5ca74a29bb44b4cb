# A pipeline's deletes overtook its refused reads

**Found by** a model tester of the clients. go-redis and rueidis read 50,000 keys and deleted them in one pipeline, on a leader that was cut off. Up to 41,083 reads returned nil, without an error.

**Cause.** A refused read stopped later writes only once a write had been parsed, and a node parses 4,096 requests ahead. The guessed target also changed inside the pipeline, and the clients sent both parts concurrently.

**Fix.** A refused read also stops the writes while the queue is full or the input is large or incomplete. Later redirects of that pipeline keep its target, and a redirected read does not change the error that its writes get.
Connections of the Go client, which sends reads and writes apart, are exempt.

Redirecting all later reads, even those that the node could answer, was tried first. Under frequent transfers, 480 of 2,000 read-only pipelines of go-redis then ran out of attempts. With answerable reads served, none of 4,317 did.

**Tests.** `TestWriteDoesNotOvertakeReadsThatWereRefusedBeforeItWasParsed` and `TestRedirectedReadDoesNotChangeTheErrorOfItsPipeline`. The four variants of the tester's script pass three trials each.

**Cost.** A connection with a refused long pipeline of reads is closed like one with a refused write.
