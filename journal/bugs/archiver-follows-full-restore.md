# The archiver stored a restored cluster's records in the former archive

A model tester of the archive restored a cluster at the same addresses while its archiver ran. That stored the new incarnation's records, and logged a gap "until the next base backup", which never came.

The archiver assumed that its client accepts one incarnation, but a running client follows a full restore.

Each raw batch names the client's incarnation, and the archiver exits at another one, with the advice to use a new location.

Tests: `TestRawFeedReportsTheIncarnationAfterARestore`, `TestWriterRefusesTheFeedOfARestoredCluster`.
