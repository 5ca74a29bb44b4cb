# Retired machines that start again

There is no revocation list, so the peer port accepts a retired machine's certificate until it expires. Safety does not depend on refusing it: a vote or an acknowledgement counts only in a membership that lists the node.
Removed nodes cannot elect one of themselves either. Every majority of an old membership includes a node that holds the next change, and it votes for no log without that change.

On real processes, all three machines of a shard were replaced in turn, and a debit followed. The three then started on their old directories and cluster files, first with the members stopped and then beside them.
TLS was off, so no certificate check could refuse them. They refused a read and a debit, and the members kept the balance. That held whether each was killed before its replacement or stopped after it, in one run each.

Nothing was changed. A leaked key is another matter, and needs [a new authority](../docs/security.md).
