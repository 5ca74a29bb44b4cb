# Writes of a closed connection executed after an outage

The gateway dropped the held writes of a closed connection, because the client has probably resent them. It missed two cases: it saw the close only by reading, which a deep pipeline or a transaction pauses, and a write behind a held read began its 250 ms only after that read.

It now polls a paused socket for the close, and any request that has waited marks the whole session.
