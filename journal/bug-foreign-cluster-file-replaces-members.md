# A cluster file of another `init` replaces a shard's members

**Found by** a model developer, while fixing [the same effect of a members file](bug-spare-machine-spreads-old-layout.md). a048044 has it too.

**Symptom.** A machine joined with a cluster file from an earlier `init`, and got a node of shard 1. The other supervisors then stopped voters of shard 0.

**Cause.** The file has no origin ID. A node reports its layouts under the origin of its own data, and the higher revision wins.

**Fix.** Partial. A serving leader knows every committed layout, so a higher revision in a file is from another history. A supervisor checks that before it runs its first nodes: at a start without their directories, and when `member` gives it one.
It then starts no node, and names the file. No node reports less than before, so `recover` sees the same members.

`recover --force` then followed the foreign layout, and continued a log without the writes of the stopped voters, in 2 of 2 runs. It now [requires each voter of its own cluster file](bug-recover-continues-earlier-init.md).
It also refuses if a listed node that the layout omits holds a later log than the seed. `--start-empty --remove-unreachable` had ignored such a node.

**Tests.** `TestLaterLogOfAnOmittedMemberIsAnObstacle`, `TestEmptyMachineRefusesTheClusterFileOfAnotherInit`, on real processes, and `TestOnlyAServingLeaderRefutesARevision`.

**Cost.** One more query of up to 16 nodes at those two moments, if any layout has changed. Nodes that do not respond delay them by at most 3 s.

**Open.** `foreign_cluster_file_replaces_members` in `test/knownissues` gives the file to a machine that has data. By the code, it also spreads from a node without a supervisor, and if the shard has no reachable leader during the check.
So does a foreign `members.json`, if its machine starts with empty nodes while no other node responds. `recover` still loses writes if its own file has the foreign layout, or if `--remove-unreachable` gives up the stopped voters.

- While the shard is down, no node can tell such a file from a current one whose layout the others have lost, and `recover` needs that one.
- The check omits machines with data. After `recover --remove-unreachable`, the removed majority can return and serve under a lower revision. The check would then refuse the machine that tells them of their removal.
- Reporting only layouts from the log or the gossip was not built, because it loses the layouts of a stopped shard at a restart.
- Ignoring a revision above that of a known leader was not built, because the old leader hints of retired nodes would hide the current members from `recover`.
