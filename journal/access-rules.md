# Access by command and key prefix

## Problem

A service that sends `AUTHORIZE` needed the role `read-write`, so its leaked secret could set or delete every limit.

## Decisions

Except where a commit is named, only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Form | A role, and rules that each pair commands with one prefix | One list of commands and one of prefixes: a service that may `SET` its locks could `SET` the cards too. Redis's `+@all -set`: a deny list allows `GETSET`, `RENAME` and every later command |
| Keys | Prefixes, with `{*}` for a hash tag | Plain prefixes: keys such as `{7}card` share none. Globs: a check can take the pattern's size times the key's, and `SCAN` would need a test for the inclusion of two globs |
| Which commands need a rule? | Derived from the command table: keys, a read, or a role above `read-only` | A second list, which a new command could miss |
| `SCAN` | Its `MATCH` must begin with an allowed prefix | Filtering the reply: an export by a restricted user would silently be partial |
| Scripts and payments through a gateway | The gateway sends the rules with the request. They only reduce rights, so the node need not trust the sender | The node looks up the user of `ASUSER`: the two processes can have different versions of the users |
| Read links | Each frame is checked, and a forbidden one is declined. The client then asks the node, which refuses it | No links for restricted users: the payment service is the one that needs them most |
| `CAPTURE`, `VOID`, `HOLDS` | A restricted user's log entry carries the prefixes, and the state machine checks the payment's keys. Other entries keep their bytes | Checking only the named key, as commit 2f19a3ff did: a capture forces any excess, so a user could charge an account outside its prefixes through another user's hold. Checking on the leader before the proposal: the hold can still be in flight |

## What the paths needed

- A node's fast path for `GET` and the read links bypass the dispatcher, so each calls the check itself.
- `FCALL` is checked as the command that it calls.
- A refused `WATCH` must abort the next transaction. Otherwise a pipelined `EXEC` would run unconditionally.
- A blocked `XREAD` repeats its read without a new request, so a change of the users closes its connection.
- In `users.toml` the rules precede the secrets. In the other order, a file that is cut off between them would be valid and unrestricted.

An unrestricted user has no rules, and pays one comparison with nil for each request.

## When a change is in force

`leasekv user` waited only for nodes. A gateway gets the users later, through its supervisor's poll (250 ms) and its own (100 ms). It now reports the digest that all its event loops enforce, and the command waits for that too.
The cluster does not know the gateways beside applications, so it cannot wait for them. A lease on their users would bound their delay, but would stop them whenever they reach no admin port.

## Cost

One shard of three nodes with TLS, through a gateway, on two vCPUs of a host with a load average of 33. `redis-benchmark -c 50 -P 20` had a third. Three alternating runs, in thousands a second:

| One hot key | Unrestricted | One rule |
|---|---|---|
| A limiter's script with three calls | 55, 50, 47 | 42, 50, 42 |
| `GET` | 777, 987, 782 | 858, 832, 762 |

`leasekv user remove` took 0.32 s there. A link declines the writes of a restricted user, so those go to the node.
