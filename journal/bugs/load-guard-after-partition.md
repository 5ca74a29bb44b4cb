# A slow leader stays, because a partition made its predecessor look slow

**Found by** the simulator: seed 2000002073573 with `--sequencing` at 70817fa6 had no lease 5.65 s after its majority had reconnected. Writes succeeded.

**Cause.** A partition ended the term of a leader that had last reported a latency of 69 ms. The winner had slow links, with a round trip of 310 ms, which exceeded that seed's lease.
It inherited the report as its load guard, and so counted only latencies above five times that value as slow. The guard lasts a minute. A temporary print confirmed these values.

**Open.** No fix has been tried. The guard could be inherited only after a handover, but that needs a test that leadership does not circulate when overloaded leaders lose their quorum.

**Test.** `TestKnownIssueRareSeedsMissATimeLimit` runs the seed.
