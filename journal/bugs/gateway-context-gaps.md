# Five gaps that model testers and a model checker found by reading

None was shown on processes.

| Fault | Fix | Test |
|---|---|---|
| A pipelined `EVAL_RO` could take an old reply of a former leader after its predecessor had a newer one | Its reply counts like that of a read | `TestReadOnlyScriptTakesNoReplyFromAnotherConnectionThanItsPredecessor` |
| Unparsed writes behind a refused one executed after a move between loops or a replacement | The refused slots pass with the connection. With TLS, a replacement covers only the input that the old process has read | `TestRefusalReachesTheWritesThatPassToASuccessor` |
| `SCRIPT LOAD` or `FLUSH` ended with `TRYAGAIN`, although an earlier round had executed on some shards | It ends `UNCERTAIN` | `TestRepeatedWriteToAllShardsIsNotReportedAsUnexecuted` |
| A `WATCH` that the access check had refused aborted the transaction even after it was repeated | It counts as any failed `WATCH` of its keys | `TestWatchThatWasRefusedAbortsATransactionUntilItIsRepeated` |
| The rule `xread` did not allow `ASKING`, so a cluster client could not follow `ASK` | It does | `TestRuleForXreadAllowsAsking` |
