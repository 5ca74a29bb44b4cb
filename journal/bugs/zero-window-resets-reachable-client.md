# A reachable client was reset after a minute without reading

**Found by** a model tester of the commands and limits. It had 1 MB of unread replies, and got one of 11.

**Cause.** Linux applies `TCP_USER_TIMEOUT` to a closed receive window too, even if every probe is answered.

**Fix.** While output is pending, the node disables that timeout and reads `TCP_INFO` every 5 s. It closes after a minute without an acknowledgement and three unanswered packets.

**Tests.** `TestKernelTimeoutIsDisabledOnlyWhileOutputIsPending`. On real processes all 11 replies arrive after 90 s.

**Cost.** Before Linux 6.15, a host that vanishes behind a long-closed window is noticed after up to 6 minutes, because probes back off to 2 minutes.
