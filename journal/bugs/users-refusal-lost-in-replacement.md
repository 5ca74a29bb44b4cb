# A gateway's successor executed the rest of a refused pipeline

**Found by** a model tester of the clients, by reading. A unit test confirmed it; it was not shown on real processes.

A refusal for unconfirmed users extends to the requests that arrive before its reply leaves, so that a client can resend them in order. A replaced gateway did not pass that state on, so its successor executed the unread requests.

**Fix.** The state of a connection has the field `hasUsersRefusal`. The successor then refuses the input that is waiting at the adoption.

**Test.** `TestRefusalForUnconfirmedUsersPassesToTheSuccessor`.
