# Reads resume late after all nodes restart

Found by `leasekv chaos random --shards 64 --profile fast --seed 5` and reproduced by `kill-all`, at peak load on a
32-core machine that also ran other work.

Once all 320 killed processes were running again, shards answered no read for a further 3 to 6 s, against P5's limit of
2 s with E = 1 s. No answer was wrong. Smaller clusters passed with the same profile.

The logs of one shard show the crash release at once and the first campaign 6 s later. A node campaigns only after it has
loaded its data. During that time `vmstat` showed 400 to 850 runnable tasks with 30 to 40% of the CPUs idle, and 4.3 GB
read from the disk. The CPU placement confined every node that was not a leader, and so all 320, to the 8 CPUs of the
followers.

The checker counts loading against P5: an outage ends when the processes respond, not when they have loaded.
