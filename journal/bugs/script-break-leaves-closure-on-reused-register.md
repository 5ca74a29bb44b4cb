# After `break`, a script's closure reads another variable

**Found by** a model tester of scripts. A closure over a local of a block that ended with `break` later read an unrelated local, so a script charged 9000 instead of 250.

**Cause.** gopher-lua 1.1.2, its newest release, closes upvalues at `break` only if the loop's own block has a captured variable. The random programs had this construct, but compared only the type of what the closures returned.

**Fix.** `closeUpvaluesAfter` wraps each loop that contains a function in a block with a captured variable, whose end closes all higher registers. That costs such a loop one register.

**Test.** `TestRandomScriptsMatchValkey` compares the values of closures, for all four kinds of loop.
