# The audit log

## Problem

Logs did not say who drained a machine or exported the data. A `NOPERM` only raised a counter, and failed logins shared one rate limit, so one noisy client hid all others.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where? | A line of the process's log, which the supervisor moves to a file of the machine. That log already never blocks, and escapes text | The configuration group: `recover` runs without it, and a flood of refusals would become replicated writes. A file for each process: 66 files on a machine |
| One file or two? | Commands and refusals rotate separately | One: any client could rotate the commands away |
| Floods | 100 refusals of each user in 10 s, then a count | One limit for all, under which a flood hides another user's attempt |
| What is an operator's command? | Each HTTP request that needs `admin`, recorded in the guard that all ports share, before it runs | A call in each handler, which a new route could miss. Recording afterwards loses `POST /v1/stop` |
| Which command? | The sender states its command line in a header, because `user`, `setting` and `member` all post a document to one path. The user and the path are verified | A comparison of the two documents in the node, which needs code for each kind of change |
| Keys and names | The index of the key, and only the name of an existing user | Keys can be card numbers, and an unknown name can be a misplaced secret |

A node asked the guard a second time to decide whether a reply may hold the users. That would have recorded a refusal for every `status` of a `read-only` user, so it now has its own query.

One client sent 30,000 forbidden `DEL`s in a few seconds. They added 94 lines, and one with `omitted_count=29906`.
