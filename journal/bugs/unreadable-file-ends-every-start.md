# A wholly unreadable file ends a node at every start (open)

**Found by** a model developer, as the remainder of the [fix for adjacent bad sectors](adjacent-bad-sectors-end-every-start.md).

**Symptom.** Every read of one segment fails with `EIO`. The node exits at each start with an error that names the file, although its peers could repair it (P6).

**Cause.** A block of a larger file counts as damaged only if another block of that file is readable.

**Attempt.** A successful read of another file was accepted as that evidence, as it is for [files of one block](device-outage-damages-small-file.md).
`TestReadOutageOfAnyLengthCausesNoRecovery` then failed. On real processes, a shard of one node whose snapshot was unreadable for one start set it aside, and stayed down without its data. The change was not kept.

**Why no probe decides it.** In run 1 the file is lost. In run 2 only the server or the member of a volume that holds it is away, and returns after the node's last read. The node reads the same in both.
Recovery discards the data after the damage, which loses writes if run 2 hits a majority, as it can on shared storage. An exit loses nothing.

**Not tried.** A node could run without the file and keep its directory unchanged until a leader has supplied the data. That needs a second way to load and to write the log.

**Test.** `unreadable_file_ends_every_start` in test/knownissues. Its control moves the file out of the directory, and the node recovers.
