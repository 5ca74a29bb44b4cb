# A log collector that exited killed the supervisor and its nodes

**Found by** a model tester of operations. After the reader of stderr had exited, the next log line ended the process.

**Cause.** The Go runtime exits on `EPIPE` from descriptors 1 and 2 unless the program handles `SIGPIPE`.

**Fix.** Every command but `status` handles that signal, so `member` and `restore` are not interrupted either.

**Tests.** `TestNodeOutlivesTheReaderOfItsLog`. The case passes on real processes.

**Cost.** None.
