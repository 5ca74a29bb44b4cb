# recover went back to an earlier layout revision

**Found by** a model tester of maintenance.

**Symptom.** After the loss of the logs that held a change of members, `member` and `status` failed with the operator's own cluster file.

**Cause.** The epoch kept the seed's revision, and the highest revision wins everywhere.

**Fix.** After a possible loss the revision continues at 10,000 times the epoch. Ordering layouts by epoch instead would have changed the cluster file and the gossip.

**Tests.** `TestRevisionAfterPossibleLossExceedsThoseOfEarlierEpochs`. Both variants of the tester's script pass.

**Cost.** Revisions of ten digits. As after a `drain`, hosts can then be changed only with `member`.
