# A value above about 768 KiB made its slot impossible to move

**Found by** a model tester of slot moves.

**Cause.** A step travels as JSON, where base64 adds a third, and the admin port accepted 1 MiB.

**Fix.** The limit of that endpoint follows from the largest command and its encoding.

**Test.** `TestSlotWithTheLargestKeysAndValuesMoves`.
