# A script's compilation exceeded its time limit

**Found by** a model tester. A script with 12,000 constants took about 0.7 s to compile, and a transaction of 11 took 7 s, while other large scripts waited.

**Cause.** gopher-lua searches a function's constants linearly for each literal, global variable and method, and its compiler cannot be interrupted.

**Fix.** After 256 distinct literals, the rewriter replaces the others by a call that reads them from a pool. A script may use 1,000 distinct names, so the time is linear in the size of the source.
Charging the whole time was rejected: the script would fail once and then succeed from the cache, and a pause of the process would fail it too.

**Tests.** `TestCompilerGetsFewConstants`, `TestPooledLiteralsActLikeConstants`.

**Cost.** One call for each use of a pooled literal. A script with more names is refused. A compilation still counts as at most 50 ms of the limit.
