# The feed's checkpoint covered records that were still in a pipe

**Found by** a model tester: after `timeout 5 leasekv feed --checkpoint c.json | sleep 3`, the next run skipped all 50 records.

**Cause.** A successful `write` counted as delivery. That holds only for a file, after its sync.

**Fix.** Each cursor waits with the size of the output at its end. It enters the checkpoint once a file is synced, or once `FIONREAD` on a pipe or `SIOCOUTQ` on a Unix socket shows that the consumer has read those bytes. A terminal or TCP socket reports nothing of the kind, and is refused at the first record, so creating a checkpoint in a terminal still works.

Refusing every output but a file was rejected, because pipes and the sockets of service managers are ordinary. No producer can know whether a consumer has stored what it has read; such a consumer keeps its own cursor.

**Tests.** `TestCheckpointCoversOnlyTheRecordsThatWereRead`, `TestInterruptedCommandRepeatsTheRecordsThatRemainedInItsPipe`.
