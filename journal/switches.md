# Switches that are off by default

A review listed every Boolean flag and cluster setting, and checked that some code reads it and that its comment gives the
gain, the reason for the default and the occasion. None was unused. These four had no journal entry.

| Switch | Gain | Why it is off | Turn it on |
|---|---|---|---|
| `read_mode = "quorum"` | Reads need no clock bounds | Read p99 at peak was 4.03 ms against 0.75 ms (commit 12f5f92, runs of 4 s) | Where a clock can stop for longer than `max_clock_pause` |
| `allow_insecure` | Addresses other than loopback without certificates | Every host that reaches a port can read and write all data | In a network of trusted hosts |
| `member --keep-leaders` | Fewer transfers | The leaders become uneven as nodes move | If the leaders were placed on purpose, as with `--leader-machine` |
| `machine --join` | A machine without nodes can start | A misspelled `--name` would wait forever instead of failing | For a machine that `leasekv member` will fill |

Flags that select an output format or the nodes to act on (`--json`, `--all`) are not switches in this sense.
