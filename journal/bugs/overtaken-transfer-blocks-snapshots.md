# An incomplete snapshot transfer blocked a follower's own snapshots for 30 s

**Found by** the simulator: seed 2000001025484 with `--sequencing` at 60695859 got no snapshot for a backup.

**Cause.** A follower caught up through its log while it received a snapshot, so the leader ended the transfer. The follower kept the chunks until their timeout of 30 s, and a node takes no snapshot while it receives one.
A backup of that node waited, its log was not compacted, and the partial copy kept its memory.

**Fix.** A follower drops an incomplete transfer once its commit index reaches that of the snapshot. It refuses a new transfer by the same rule.

**Test.** `TestFollowerDropsATransferThatItsLogHasOvertaken` fails without the fix. The seed passes.
