# A machine on a retired machine's address listened on other ports

**Cause.** Machines of one host take consecutive gateway and monitor ports, and retired ones still counted.

**Options.** Counting only machines with nodes would shift the ports of every later machine of a host at each retirement. A stored offset needs a field in the document, the layouts and the cluster file.

**Fix.** Except on loopback, the only machine of a host that has nodes takes the configured ports. A running supervisor moves its monitor and its gateway. Until the old machine is emptied, its successor uses the next ports.

**Test.** `TestSuccessorOnTheHostOfARetiredMachineTakesItsPorts`.
