# One stalled S3 connection stopped base backups

A model tester of the archive made a proxy stop reading an upload. After 110 s the archiver had no base, and had logged nothing.

minio-go limits only the wait for a response's header.

Each connection fails after a minute without progress in either direction, and the library retries. That also covers listings and downloads.

Tests: `TestStalledTransfersEnd`.
