# Adding a command from the architecture page

## Problem

The steps in `docs/internals/architecture.md` were written with knowledge of the code. Nothing showed that they suffice without it.

## Trial

A model that had read only that page and `docs/commands.md` added `SETBIT` and `GETBIT`. It opened the files that the steps link, and searched the source for `SETRANGE`, the closest command.
The first build matched Valkey 9.1 at a node and a gateway, in RESP2 and RESP3, and in scripts and transactions. The gateway needed no change.

| Gap | Found by | Change |
|---|---|---|
| The page did not say how to choose an `Op`, whose values are spread over a dozen files | The first step | It gives the search |
| `copiesValue` does not cover a short command that creates a large value. Admission would have counted `SETBIT key 8000000 1` as a few bytes | Only the search, which led to `estimateStep` | A step of its own |
| An operation's `validate` ran before the check of the number of values, so `Values[0]` could panic on a malformed command | Reading `Command.Validate` | The counts are checked first |
| `isAllowedAtMemoryLimit`, the file of `redisCommandSamples` and the command that compares with Valkey were missing | The examples | Added |

The corrected page has not had a second trial.
