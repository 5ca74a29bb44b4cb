# A gateway kept large replies after it had passed them on

A model tester of the limits sent 200 `MGET`s of 15 MB and read nothing. A gateway with one loop reached 1,557 MiB.

A heap profile showed live replies of finished requests. By reading, the obsolete copy of a hedged read points to its request until its node answers, and a request that was too large for reuse kept its buffers.

`releaseRequest` now drops them, and the gateway reached 462 MiB.

Test: `TestReleasedRequestKeepsNoLargeBuffer`.
