# `string.find` lets a script run for over 20 s

**Found by** a model tester of limits, with a plain pattern of 1 MB that almost matched every 20 bytes.

**Cause.** `strings.Index` is quadratic on such input, and ran outside the budget. The budget counts an interval as at most 50 ms, so that a pause fails no script, and it therefore allowed several such calls.

**Fix.** `findSubstring` searches a bounded number of offsets at a time, and reads the clock in between.

**Test.** `TestEndlessScriptsExhaustTheirTime`.
