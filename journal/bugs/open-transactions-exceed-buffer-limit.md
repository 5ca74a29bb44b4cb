# Open transactions took five times the limit of client buffers

A model tester of the limits left transactions of 9,999 `PING`s open. 1,500 of them took a gateway with one loop to 1,340 MiB.

A queued local command counted at its encoded size, 14 bytes, and takes about 90.

Buffer memory now includes the overhead of each command and argument, and the gateway reached 300 MiB. The limits of one transaction are unchanged.

Test: `TestQueuedLocalCommandsCountAtTheirSizeInMemory`.
