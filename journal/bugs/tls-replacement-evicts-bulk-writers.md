# A replaced gateway evicted TLS connections with deep pipelines

A model checker of [the fix for refusals with TLS](tls-replacement-loses-refusal.md) replaced a gateway under 100 pipelining connections, whose sockets held 800 MB. The successor closed 5 of them for their buffer memory.

That fix moves the content of a socket into the process, where it counted against the limit of 256 MiB.

Input that a predecessor has passed now does not count. The kernel held it before, and its limit for a socket bounds it. Two such runs then closed no connection.

Test: `TestAdoptedInputAboveTheBufferLimitEvictsNoConnection`.
Cost: Until it has executed that input, the successor can exceed the limit by as much as the sockets held.
