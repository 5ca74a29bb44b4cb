# The machine service on separate machines

The [machine service](machine-service.md) became the default after tests with processes on one host. Three questions need separate machines:

1. Does every acknowledged write survive a power loss of one, two and all five machines under load with open grants, and does the cluster return without an operator?
2. With each disk limited to 3,000 operations a second, what are the debit p99 and the failures, with and without the service?
3. With `--profile fast --zones 3`, does a read or debit miss its 2 s deadline when a zone of two machines is cut off or loses power?
