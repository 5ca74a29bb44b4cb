# A resent `EVAL_RO` saw the writes behind it

**Found by** a model tester. After a leader was killed, a pipelined script returned the balance after the debit that followed it.

**Cause.** It was resent together with later writes, as a debit is, but nothing remembers its reply.

**Fix.** Writes wait for a read-only script as for a read, and its reply counts only after those before it. It never ends `UNCERTAIN`.

**Tests.** `TestRequestsToOneSlotExecuteOnceAndInOrder`, whose simulation now has such scripts.

**Cost.** A pipeline that alternates between `EVAL_RO` and writes of one slot shares no commits.
