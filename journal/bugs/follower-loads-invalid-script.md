# A follower returns a digest for a script with a syntax error

**Found by** a model tester of scripts, by reading.

**Cause.** A follower answers `SCRIPT LOAD` itself, for clients that send it to every node, and did not read the source.

**Fix.** It parses the source. It does not compile it, which can take 0.7 s, so only the leader reports an exceeded limit of the compiler, such as 200 variables.

**Test.** `TestFollowerRefusesToLoadInvalidSource`.
