# A script's compilation exceeded its time limit

**Found by** a model tester. A script with 12,000 constants took about 0.7 s to compile, and a transaction of 11 took 7 s, while other large scripts waited.

**Cause.** gopher-lua searches a function's constants linearly for each literal, global variable and method, and its compiler cannot be interrupted.

**Fix.** The compiler gets at most 256 literals and 256 names of globals and methods for each function. The rewriter replaces each further one by a placeholder, whose instruction is changed after the compilation into the load that the compiler would have emitted. So the time is linear in the size of the source.
A first fix called a function for each further literal, and allowed 1,000 names. A checker found that it refused scripts that 0.4.0 executes, with many local variables, methods or arguments, and doubled the time of a loop behind a large table.
Charging the whole time was rejected: the script would fail once and then succeed from the cache, and a pause of the process would fail it too.

**Tests.** `TestCompilerGetsFewConstants`, `TestManyConstantsExceedNoLimit`, `TestPooledLiteralsActLikeConstants`. The comparisons with Valkey also passed once with `maxInlineCount` set to 0.

**Cost.** The code depends on the layout of three of the library's instructions. The error of a library function that is called through a placeholder lacks its name. A compilation still counts as at most 50 ms of the limit.
