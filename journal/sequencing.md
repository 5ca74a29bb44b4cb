# Sequencing in the service

## Problem

At peak, leaders took 4.45 of 11.1 cores, because each debit woke its cold leader twice, for 105 us each ([the profile](service-process.md#the-limit)). The target is 8 cores.
[The manual](../docs/internals/sequencing.md) states the rules of the design that removes the first wake-up and the leader's sockets.

## Design

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Who may append | Both. The leader revokes the permit with one atomic addition, and submits the next behind its entry | Closing the grant before the leader appends, as in the model: every tick, expiry or `SET` would cost a checkpoint and a new segment |
| Which writes | Those with a request ID, so a dead service costs a resend | All: a killed gateway would leave other machines' plain writes `UNCERTAIN` |
| The way to the leader's machine | The read link, whose system calls they share | The links between services, which the Go client cannot use |
| Order within a slot | A stream that ends at its first failure | One write of a slot at a time: by calculation, a fifth of the hottest key's debits would wait for a second commit at peak |
| Log time | The service extends the leader's last reading, only as far as the leader itself would | The permit's own time, or the limit once that is reached: log time later gains the difference, and holds expire early |
| Admission and memory | No permit unless the leader would accept every write, and a window within its smallest | A second implementation of the leader's decisions |
| Pending keys | The service marks a write's slot when it commits | Marking at the append: reads of a hot key would wait for unrelated entries |
| Timeouts | Only the sender has one | Timers in the service, which has none |
