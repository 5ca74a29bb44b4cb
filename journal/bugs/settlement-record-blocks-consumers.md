# A transaction of many voids made a record that no consumer could read

A model tester of the feed voided 7,000 holds on long keys in one transaction. `leasekv feed` and a gateway's `XREAD` failed at that record for good.

A `VOID` or `CAPTURE` names one key, but its effects name up to 4 KiB of keys, which no limit of a transaction counts. The record had 76 MB of text, and a reply was limited to 64 MiB.

The Go client and a gateway's connections to nodes accept replies of 256 MiB, which by calculation exceeds any record. A lower limit for transactions would not have helped stored records.

Tests: `TestRecordOfSettlementsOnTheLongestKeysFitsAReply`, `TestInputLimitOfOneConnectionCanBeRaised`. The gateway's use of that limit was checked only on processes.
Cost: Such a record takes a few times its size in the memory of each process that passes it on.
