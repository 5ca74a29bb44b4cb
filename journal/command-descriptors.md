# One descriptor for each command

## Problem

Five switches in `kv` held the facts of a log operation, and the default case of the last one executed a `CREDIT`. In the server, three
lists of names outside the command table decided what runs before `AUTH`, inside `MULTI` and through `FCALL`.

## Options

| Option | Verdict |
|---|---|
| Keep the switches, with a panic as each default | Not built. A new command would still need five edits |
| An encoder and a decoder function in each row | Not built. An indirect call makes its pointer arguments escape, so each decode would allocate its reader |
| **A list of fields in each row, and one codec** | Chosen (`kv/operation.go`). Encoder and decoder share the order of the fields |

## Result

`TestEveryOperationKeepsItsLogFormatAndExecutes` pins the bytes and the feature version of each operation, and zero allocations. It passes before and after the change.
`BenchmarkReplay/batch=60`, alternating on a saturated machine: 1,183, 1,081 and 1,105 ns a debit before, and 1,196, 1,062 and 952 after. That noise would hide a change of a few percent.
