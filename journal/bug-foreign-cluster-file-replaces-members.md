# A cluster file of another `init` replaces a shard's members

**Found by** a model developer, while fixing [the same effect of a members file](bug-spare-machine-spreads-old-layout.md). a048044 has it too.

**Symptom.** A machine joined with a cluster file from an earlier `init`, and got a node of shard 1. The other supervisors then stopped voters of shard 0.

**Cause.** The file has no origin ID. A node reports its layouts under the origin of its own data, and the higher revision wins.

**Fix.** Partial. A serving leader knows every committed layout, so a higher revision in a file is from another history. A supervisor checks that before it runs its first nodes: at a start without their directories, and when `member` gives it one.
It then starts no node, and names the file. No node reports less than before, so `recover` sees the same members.

A machine with data needs a narrower rule. After `recover --remove-unreachable`, the removed majority can return and serve under a lower revision, and that machine may be the only one that can tell them.
No voter of the new layout follows such a leader. So the supervisor refuses only if a voter of the file's layout is the serving leader, or follows it in its term, and only for revisions above those of its `members.json`.
It checks at its start, and before it starts or restarts a node after the file has changed. It then waits for another file, because a process manager would repeat a failed start until the check passed in an election.
The script that restarts such a machine failed before, and passes in 4 of 4 runs.

`recover --force` then followed the foreign layout, and continued a log without the writes of the stopped voters, in 2 of 2 runs. It now [requires each voter of its own cluster file](bug-recover-continues-earlier-init.md).
It also refuses if a listed node that the layout omits holds a later log than the seed. `--start-empty --remove-unreachable` had ignored such a node.

**Tests.** `TestLaterLogOfAnOmittedMemberIsAnObstacle`, `TestEmptyMachineRefusesTheClusterFileOfAnotherInit`, `TestMachineWithDataStartsNoNodeWithTheClusterFileOfAnotherInit`, the last two on real processes, `TestOnlyAServingLeaderRefutesARevision` and `TestOnlyALeaderThatAListedVoterFollowsRefutesARevision`.

**Cost.** One more query of up to 16 nodes at those two moments, if any layout has changed. On a machine with data, the same at a start, and at the first node restart after a change of the file, if the file is ahead of `members.json`.
Nodes that do not respond delay each by at most 3 s. A node that exits stays down while the file is refused.

**Open.** `foreign_cluster_file_replaces_members` in `test/knownissues` starts the machine while the shard is down. By the code, the layout also spreads if no voter of the file follows the leader, from a node without a supervisor,
and if the shard has no reachable leader during the check, which the exit and restart of a machine without data repeats.
So does a foreign `members.json`, if its machine starts with empty nodes while no other node responds. `recover` still loses writes if its own file has the foreign layout, or if `--remove-unreachable` gives up the stopped voters.

**Failed attempt.** A running supervisor adopted no layout while a serving leader of that shard had a lower revision. Each cell counts runs on real processes:

| Scenario | Before | With the attempt | With the fix above |
|---|---|---|---|
| The shard is down, and a voter is stopped for the foreign layout | not run | 3 of 3 | 2 of 3 |
| A removed majority returns, and is stopped within 90 s of the start of the only running machine that has the current file | 3 of 3 | 0 of 3 | 3 of 3 |

In the second scenario, the attempt left the removed nodes serving stale reads, so it was undone. In the first, the supervisor polls random nodes, so a run of 20 s can miss the trigger.

**No rule is right while the file's voters are unreachable.** Shard 0 has nodes 1 to 3. Machine m5 has a node of shard 1, and is down with the machines of nodes 2 and 3.

- Run 1: `recover --remove-unreachable` leaves node 1 alone in shard 0, which accepts writes and then fails. Nodes 2 and 3 return, and m5 starts with the current file.
- Run 2: node 1 just fails. Nodes 2 and 3 return, and m5 starts with a file of the same text, from an earlier `init` that went through run 1.

The running machines have the same disks and get the same messages. Nodes 2 and 3 must stop in run 1 and keep serving in run 2. Their own committed logs contradict the layout in both, so those decide nothing either.
The proof holds for the present cluster file, which has no origin ID. It does not cover a shard that is only in an election, or a node without a supervisor.

Two options remain unbuilt:

- Reporting only layouts from the log or the gossip loses the layouts of a stopped shard at a restart, and the removal in run 1.
- Ignoring a revision above that of a known leader would let the old leader hints of retired nodes hide the current members from `recover`.
