# A gateway's successor executed the rest of a refused pipeline

**Found by** a model tester of the clients, by reading. A model checker showed it on real gateways with TLS, and that the fix removes it. A successor of 0.4.0 ignores the field.

A refusal for unconfirmed users extends to the requests that arrive before its reply leaves, so that a client can resend them in order. A replaced gateway did not pass that state on, so its successor executed the unread requests.

**Fix.** The state of a connection has the field `hasUsersRefusal`. The successor then refuses the input that is waiting at the adoption.

**Test.** `TestRefusalForUnconfirmedUsersPassesToTheSuccessor`.
