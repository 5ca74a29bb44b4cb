# A read-only user's script replaces the globals of later scripts

**Found by** a model tester of scripts. An [open upvalue](script-break-leaves-closure-on-reused-register.md) read the table of globals from a register. The script replaced `tonumber` in it, and another user's script then overdrew a balance.

**Cause.** Only the tables that a script could name were read-only. A second table of globals, the environment and the metatables were not.

**Fix.** The upvalue is closed. Independently, there is one table of globals, and `checkWritable` refuses every table that outlasts a script. `_G.missing` is now an error, as in Valkey.
A constructor stores its fields without that check, so another defect that lets a script write a register could still reach a shared table.

**Test.** `TestNoTableThatOutlastsAScriptIsWritable` gives a script each table that the environment refers to, and tries every function that writes.
