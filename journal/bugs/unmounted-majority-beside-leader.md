# A majority that starts on unmounted volumes beside its leader needs `recover`

**Open, also in 0.3.0. Found by** fault tests on loop volumes. Two of three machines rebooted on empty mount points while the third still led. After they had returned to their real directories, no shard elected a leader. `recover --force` lost no acknowledged debit.

**Cause.** The leader appends a recovery entry for each empty directory. It takes effect when it is appended, so it supersedes the real directory although it is never committed.

**No fix was built.** The leader could withhold an entry that the voters which are not recovering cannot commit. That changes the modelled rules of recovery, and the real directories could still look rolled back to that leader.

**Test.** `TestKnownIssueUnmountedMajorityIsSuperseded`, with one unmounted volume as the control.
