# An archive at `s3://BUCKET//PREFIX` was reported as current, but could not be read there

**Found by** a model tester of the operator's tools, with MinIO. `archive check` and `export` found no base. The location `s3:/BUCKET/PREFIX` silently became a local directory.

**Cause.** The prefix kept its leading slash, which MinIO drops when it stores an object but not when it lists. Every location without `://` was a path.

**Fix.** `OpenStore` refuses both forms, and a location without a bucket. Its error names the location without the slash, where MinIO has the objects.

**Test.** `TestOpenStoreRejectsMalformedLocations`.

**Cost.** An existing directory needs `./s3:/...`. On a service that keeps the slash, the objects must be copied to a prefix without it. Only MinIO was tested.
