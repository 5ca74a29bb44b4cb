# The archiver stored no base once all machines were replaced

A model tester of the archive replaced three machines under a running archiver. Each later base failed with `no leader`.

Each base began its search for the document at the addresses of the archiver's start.

The archiver keeps the newest document, and refreshes it every 2 s.

Tests: `TestArchiverStoresBasesAfterAllMachinesAreReplaced`.
Cost: One confirmed read of the configuration group every 2 s.
