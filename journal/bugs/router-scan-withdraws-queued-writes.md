# A gateway withdrew the queued writes of a busy shard four times a second

**Found by** a model checker of the close probe, on processes, before any release had it. Two connections sent 40,000 `SET`s of 2 KB to 40 keys, at a round trip of 320 ms between nodes. They took about 130 s, and 1,851 got `TRYAGAIN`. Release 0.4.0 took 40 s in one run, and executed 23,000 to 24,000 in 30 s in two others, without an error.

**Cause.** The router had gained a scan of its whole queue for cancelled requests, every 250 ms. The gateway also cancels a write that would overtake an unsent one of its slot, which is true of all but the first in the queue. Those writes left the router, waited for all replies of their slot, and returned slot by slot. The shard's admission window stayed small, and replies waited for earlier ones.

**Fix.** The scan ignores the order, which is still checked before each attempt. The same load then executed 36,000 writes in 40 s, without an error.

**Test.** `TestWritesKeepTheirPositionInTheRouterOfABusyShard`.
