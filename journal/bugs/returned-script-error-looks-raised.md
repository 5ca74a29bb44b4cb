# The Go client took a returned error for a raised one

A model tester of the core found this by reading. A script that wrote, and then returned an error ending in ` script: ` and 40 hexadecimal digits, got `ErrNotExecuted`.

That ending marks a raised error, which undoes the writes, but a script could choose it too.

A node appends a period to such a returned error. Nodes of 0.4.0 do not.

Test: `TestReturnedErrorDoesNotEndLikeARaisedOne`.
