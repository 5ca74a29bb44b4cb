# A leader of 0.4.0 refused every move step

**Found by** a model tester of the clients, before the release. During a rolling upgrade, `shard move` never advanced and printed `unknown field "LastGeneration"`.

**Cause.** `kv.MoveStep` is also a request body, and 0.4.0 refuses unknown fields. The field that unique generations added was sent even when it was 0.

**Fix.** It is omitted when it is 0. A plan that would move slots to a shard of a lower feature version is refused, because that shard cannot store the records.

**Tests.** `TestRequestBodiesHaveNoFieldThatFourthReleaseRefuses`, `TestMoveToLowerFeatureVersionIsRefused`.
