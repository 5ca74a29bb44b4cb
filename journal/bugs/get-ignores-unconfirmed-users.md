# A node answered `GET` while its users were unconfirmed

**Found by** a model that wrote a test for [another refusal](refusal-for-unconfirmed-users-drops-watch.md), before any release had unconfirmed users.

**Cause.** The fast path of `GET` checked the rules of the connection but not its role, because every authenticated role used to include reads. It also passed a refused write of its pipeline.
It needs an authenticated connection and a lease, so it concerned only a leader whose users became unconfirmed after the login.

**Fix.** The fast path needs the role for reads, and no refusal that extends to its input. Otherwise the request takes the general check.

**Test.** `TestNoDataCommandIsServedWhileUsersAreUnconfirmed`. It was not reproduced on processes.

**Cost.** Three comparisons for each batch of `GET`s.
