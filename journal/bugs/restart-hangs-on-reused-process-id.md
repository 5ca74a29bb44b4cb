# A restart hung in containers

Found by a model tester of the operator's tools. `restart` waited for another process ID, but each process had the ID 1.

Each process reports a random `instance_id`, which the command also compares.

Test: `TestReusedProcessIDIsAnotherProcess`. The case passes on real processes. Cost: one status field.
