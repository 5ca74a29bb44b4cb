# A read-write user could block `recover`

**Found by** a model's review of [the refusal of outdated users](recover-readmits-removed-user.md), which no release had.

**Cause.** A node remembered the revision of the users that any `read-write` user stated in a poll, and `recover` refuses while one exceeds its own.

**Fix.** Only a machine's certificate and the roles `gateway` and `admin` can state it. A gateway's certificate cannot, because it identifies only servers.

**Test.** `TestOnlyTrustedRolesStateARevisionOfTheUsers`.

**Cost.** A gateway whose user is `read-write` no longer makes `recover` refuse. A node cannot tell it from an application.
