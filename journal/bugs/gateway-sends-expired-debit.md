# A gateway sent a debit after its request ID had expired

A request's retry timeout began at its connection's last reply, so that a deep pipeline would not time out. After a freeze of 130 s, the reply to a read thus gave the debit behind it a new timeout.
The client had resent that debit elsewhere, its ID had expired after one minute, and the card was charged twice.

A write's attempts now end 50 s after its arrival, whatever precedes it.
