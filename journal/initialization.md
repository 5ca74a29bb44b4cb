# Initialization that resumes but never repeats

## Problem

`local` initializes a new directory by itself, and must resume if that is interrupted. But a shard whose directories
were wiped looks the same as a new one. Initializing it again would answer "no such key" for acknowledged writes.

## Options

All three were compared on paper; only the last was built.

- **Initialize every shard whose members are all empty.** This is the failure above. It was first accepted for the
  operator's explicit `leasekv init`, which was [a mistake](bugs-found-by-review.md).
- **Remove a marker file after initialization has finished.** One shard can accept writes while another is still being
  initialized. If the supervisor is killed then and the first shard is wiped, the marker is still there.
- **Remove the marker between the two steps.** First every shard is prepared: each member stores the directory IDs of
  all members. Then the marker is removed and the directory synced. Only then are nodes activated. No write is
  accepted while the marker exists. Activation is repeated at every start, and is harmless: a node activates only if
  its own directory ID is in its record, and a wiped directory has neither. Chosen.

`leasekv init` uses the same two steps, and checks all shards before it changes any.
