# `OPTIONS *` bypassed authentication and the deadline

**Found by** a model tester of security. The request was answered with 200 and kept its connection open.

**Cause.** net/http answers it without the handler. The monitor port also left a connection open after refusing its `Host`.

**Fix.** The handler receives every request, and that refusal closes the connection.

**Tests.** `TestHandlerReceivesOptionsRequest`. The case passes on real processes.

**Cost.** None.
