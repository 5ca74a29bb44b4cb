# What proves that a leader's process has ended

## Problem

A restarted leader releases its predecessor's lease. The proof was a hash of the boot ID, device and inode of the locked
directory. Reading showed two gaps. Clones of a virtual machine's memory share the boot ID, so a clone that receives a hung
original's volume took that leader for dead. And on NFS, `flock` on a directory never leaves the host.

## Options for clones

| Evidence | Result |
|---|---|
| MAC address, host name or DMI UUID | A clone may keep all three |
| The followers saw the old connection close | A live process also closes connections, on a timeout |
| A random ID of the supervisor | Leaves `leasekv node` under another process manager without a crash release |
| One random token for each boot, in `/dev/shm` | Shared by clones of a machine on which any node has run |
| **A random token for each lock, in `/dev/shm`** | Shared only by a clone made after that very process had started |

The last 16 tokens are kept, because a start can fail before its release is sent. A missing or unwritable `/dev/shm` costs
one election timeout after a crash, and no safety. What remains is a clone of a running node. It is a second copy of a voter,
which no consensus protocol tolerates.

## File systems

An overlay's `statfs` hides the type of its upper layer, and the `upperdir` in `mountinfo` is not visible in a container.
Parsing mount options would find `volatile` but not tmpfs, so every overlayfs is refused off loopback. An upper layer on a disk
is deleted with its container anyway.
