# A replaced gateway executed a TLS client's writes behind a refused one

**Found by** a model tester, by reading, and then shown on processes.

**Cause.** The successor refuses the writes in the input that it can measure. With TLS that was only the content of the relay, and not the ciphertext in the predecessor's socket.

**Fix.** If a connection has refused slots or waiting input, the predecessor decrypts what has arrived and passes it with the connection. That also dates those writes for the limit of 50 s.

**Test.** `TestRefusalReachesTheUnreadWritesOfAReplacedTLSConnection`.

**Limit.** For a connection that is relayed already, input has arrived once it is in the relay. What waits before that is like input in the network.
