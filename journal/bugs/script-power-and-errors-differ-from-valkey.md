# A script's `^`, numeric arguments and `error` differ from Valkey

**Found by** a model tester of scripts. `math.floor(27^(1/3))` was 2, `2^62` was stored with an exponent, and `error` stated wrong positions.

**Cause.** Go's `math.Pow` loses digits, and gopher-lua's `error` counts levels from another frame.

**Fix.** `^`, `math.pow`, `math.exp` and `math.log` compute with two floats and round once. The C library is not always correctly rounded, so the last digit can still differ.
`error`, `select`, shifts, `tonumber`, `math.mod` and the text of a numeric argument follow Valkey. docs/commands.md lists what remains.

**Test.** `TestScriptsMatchValkey` and `TestPowerIsCorrectlyRounded`.

**Later,** a model tester of the clients found that `string.format` wrote `%E` of infinity in lower case, and `%x`, `%o` and `%u` of any number from 2⁶³ as 2⁶³. Both are fixed, and in the same test.
`bit` beyond 2⁵¹, where LuaBitOp defines no result, was left as it is, because programs may have stored hashes that 0.4.0 computed.
