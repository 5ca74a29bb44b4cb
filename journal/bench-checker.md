# Checking every answer at four million requests a second

## Problem

The load generator must detect stale and future reads and lost and doubled writes on 100 million keys, without false alarms, in about
a microsecond for each request, and in bounded memory for as long as it runs.

## Options

- **Record a history and search it.** Exact, but 60 s at ten times peak are 255 million operations. It suits sampled keys, not all.
- **Compare timestamps of acknowledgements and reads across threads.** It needs a history for each key, and a margin for the time
  between a clock reading and the system call.
- **Two monotonic bounds for each key (chosen).** Every debit subtracts 1, so a value is a count of writes. The floor is loaded before
  the send and the ceiling after the reply. A delay in the generator only widens that window, so it cannot cause a false alarm.
  The state is 16 bytes a key, in atomics.

Only the last was built. Details that the simple form misses:

- Reads raise the floor too. Otherwise a write with an unknown outcome may appear and disappear unnoticed.
- Two concurrent debits that return the same balance both pass the bounds. So the floor is also raised to the number of acknowledgements.
- On a hot key, writes in flight hide a doubled one. The final read-back has none in flight and is exact. To keep it exact, a `DEBIT` is
  retried with its ID until its outcome is known.
- Deduplication is exercised only by faults, so one debit in 1,000 is repeated on purpose.
- Equal initial values would hide the reply to another key. Each key's initial balance is a hash of its slot and row.
- Concurrent `SET`s have no order that a client can know. With opaque values a key takes a new `SET` only when the previous one is proved.

Eighteen wrong mock servers, most of them wrong for a single request, are caught with both drivers. A correct mock that drops connections,
moves leaders and applies uncertain writes late raises no alarm.

## A second run

Considered: a marker key that says "preloaded", with a reset of the written keys at the end. An interrupted run would force a full
preload, and the marker would say nothing about a user's keys. Chosen: read every key first and continue from the versions found. This
also touches the checker's memory before the load, and finds foreign values before they are overwritten.

| Keys, 64 x 5, other work on the machine, one run each | First run | Second run |
|---|---|---|
| 10 million | 4.9 s | 1.0 s |
| 100 million | 48.6 s | 8.5 s |

Batches need keys of one slot. A hash tag would do, but would spare the servers most of the CRC. The last three characters of a key
steer its CRC to the slot instead.
