# A cluster file of another `init` replaces a shard's members

**Found by** a model developer, while fixing [the same effect of a members file](spare-machine-spreads-old-layout.md). a048044 has it too.

**Symptom.** A machine joined with a cluster file from an earlier `init`, and got a node of shard 1. The other supervisors then stopped voters of shard 0.

**Cause.** The file has no origin ID. A node reports its layouts under the origin of its own data, and the higher revision wins.

**Fix.** Partial. A serving leader knows every committed layout, so a higher revision in a file is from another history. A supervisor checks that before it runs its first nodes: at a start without their directories, and when `member` gives it one.
It then starts no node, and names the file. No node reports less than before, so `recover` sees the same members.

`recover --force` then followed the foreign layout, and continued a log without the writes of the stopped voters, in 2 of 2 runs. It now [requires each voter of its own cluster file](recover-continues-earlier-init.md).
It also refuses if a listed node that the layout omits holds a later log than the seed. `--start-empty --remove-unreachable` had ignored such a node.

**Tests.** `TestLaterLogOfAnOmittedMemberIsAnObstacle`, `TestEmptyMachineRefusesTheClusterFileOfAnotherInit`, on real processes, and `TestOnlyAServingLeaderRefutesARevision`.

**Cost.** One more query of up to 16 nodes at those two moments, if any layout has changed. Nodes that do not respond delay them by at most 3 s.

**Open.** `foreign_cluster_file_replaces_members` in `test/knownissues` gives the file to a machine that has data. By the code, it also spreads from a node without a supervisor, and if the shard has no reachable leader during the check.
So does a foreign `members.json`, if its machine starts with empty nodes while no other node responds. `recover` still loses writes if its own file has the foreign layout, or if `--remove-unreachable` gives up the stopped voters.

Two fixes for machines with data were built and undone.

**A running supervisor adopts no layout while a serving leader has a lower revision.** After `recover --remove-unreachable`, the removed majority can return and serve under a lower revision. With this rule it was stopped in 0 of 3 runs
instead of 3 of 3, and served stale reads. The rule did not help while the shard was down either.

**A supervisor refuses its file if a voter of that file follows a leader with a lower revision** (56a7c6c). The script then passed 4 of 4 runs, but a model tester found three regressions, each in every run:

- A wiped survivor followed a removed majority. The machine with the current file then started no node, and the removed nodes served stale reads.
- With one machine silent, the check delayed a full restart to 3 s, against a limit of 2 s with `fast`.
- A machine refused the file with which it had run a second `init`.

Exempting files of a later epoch and shortening the check might remove the first two. That was not tried.

**No rule is right while the file's voters are unreachable.** Shard 0 has nodes 1 to 3. Machine m5 has a node of shard 1, and is down with the machines of nodes 2 and 3.

- Run 1: `recover --remove-unreachable` leaves node 1 alone in shard 0, which accepts writes and then fails. Nodes 2 and 3 return, and m5 starts with the current file.
- Run 2: node 1 just fails. Nodes 2 and 3 return, and m5 starts with a file of the same text, from an earlier `init` that went through run 1.

The running machines have the same disks and get the same messages. Nodes 2 and 3 must stop in run 1 and keep serving in run 2. Their own committed logs contradict the layout in both, so those decide nothing either.
The proof holds for the present cluster file, which has no origin ID. It does not cover a shard that is only in an election, or a node without a supervisor.

Two options remain unbuilt:

- Reporting only layouts from the log or the gossip loses the layouts of a stopped shard at a restart, and the removal in run 1.
- Ignoring a revision above that of a known leader would let the old leader hints of retired nodes hide the current members from `recover`.

**In 0.4.0.** Fixed by [incarnations](../incarnations.md), whose tests replace the expected failure.
