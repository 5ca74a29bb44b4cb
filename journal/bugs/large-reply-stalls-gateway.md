# A reply of many elements stalled a gateway

A model tester of the feed saw an `EXEC` take 11 to 13 s through a gateway. One with 1,800 `HGETALL` of 500 fields, 12.7 MB in all, took 15.9 s.

The gateway and the Go client parsed an incomplete reply from its start after each read, which is quadratic.

`resp.ReplyParser` keeps its position, and both use it. That `EXEC` now takes 0.6 s. The Go client was not timed.

Tests: `TestReplyParserDoesNotParseAnElementAgain`, `TestReplyParserGivesTheSameRepliesForEverySplit`.
