package slot

// ProbeKeyPrefix begins the keys on which routers call EXISTS to learn whether a node answers for a shard.
const ProbeKeyPrefix = "leasekv-probe:"
