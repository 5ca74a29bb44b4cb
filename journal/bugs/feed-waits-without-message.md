# The feed command and the archiver waited without a message

**Found by** a model tester of the operator's tools, while the shards were at feature version 2.

**Cause.** The client waits for a shard whose feed has not begun, and neither command reported a wait at its start.

**Fix.** Each says after 10 s that it needs a leader and feature version 4 of every shard, and keeps waiting. This was checked on real processes, and has no test.

The tester also saw an archiver advise deleting an object that it was not allowed to read. That had been corrected already, and `TestRefusedReadAtTheStartIsNotReportedAsDamage` now shows it.
