# bench refused a cluster with the minimum request_id_retention

- **Found by** a model tester. With a retention of one minute, `bench` exited with an error about `RetryTimeout`, which no flag sets.
- **Cause:** the client that preloads keys retried for one minute, and `client.Dial` requires less than the retention.
- **Fix:** that timeout is one second below the minimum retention. The client's default of 20 s was rejected, because it would shorten the outage that a preload survives.
  A `--write-timeout` that reaches the retention is refused by name with every driver, since a late resend would be applied twice.
- **Test:** `TestCommandAcceptsMinimumRetentionUnlessATimeoutReachesIt`. The tester's script passes on real processes.
- **Cost:** a batch of the preload is retried for 59 s instead of 60 s.
