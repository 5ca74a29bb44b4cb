# The pages of `XREAD` bypassed the limit on client buffers

**Found by** a model tester. 500 consumers of 64 streams made a gateway grow by 1.9 GiB.

**Cause.** The collected pages were not counted.

**Fix.** They count, and a reply omits further streams while memory is scarce. The same load now takes 414 MiB.

**Tests.** `TestPagesOfAStreamReadCountAsBufferMemory`.
