# The simulator missed a commit during which the leader found corruption

**Found by** the simulator: 5 of 100,000 seeds reported an acknowledged write as uncommitted.

**Cause.** The leader answered the first commands of a committed entry, and a later command found a corrupt record. It stopped without reporting the entry, from which the checker learns of commits.

**Fix.** The entry is reported in that case too, so the checker compares those replies with its model. They agree in all five seeds.

**Tests.** `TestRepliesBeforeCorruptionInOneEntryAreChecked`, and seeds 91008760, 91011435, 91023508, 91042888 and 91080681, replayed with `leasekv-sim trace`.

**Cost.** None.
