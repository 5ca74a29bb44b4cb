package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryCommandHasOneHandlerAndItsRole(t *testing.T) {
	require.Len(t, commandsByName, len(commands))
	for index := range commands {
		row := &commands[index]
		require.Same(t, row, findCommand([]byte(row.name)))
		handlerCount := 0
		for _, isSet := range []bool{row.answer != nil || row.subcommands != nil, row.run != nil, row.read != nil, row.parseWrite != nil, row.callsFunction, row.isScript()} {
			if isSet {
				handlerCount++
			}
		}
		require.Equal(t, 1, handlerCount, row.name)
		if row.read != nil {
			require.Equal(t, roleRead, row.role, row.name)
		}
		require.Equal(t, row.parseWrite != nil || row.name == "fcall" || row.evalName == "eval", row.role == roleWrite, row.name)
		if row.isFunction {
			require.LessOrEqual(t, row.role, commandsByName["fcall"].role, row.name)
		}
	}
}

func TestFunctionCallReachesOnlyFunctions(t *testing.T) {
	h := startHarness(t)
	h.commitInEveryIteration()
	h.connectClient().runScript(`SET b 100 => +OK
		FCALL DEBIT 1 b 30 first => *[:1 :70]
		DEBIT b 30 first => *[:1 :70]
		FCALL credit 1 b 5 second => *[:1 :75]
		FCALL debit 2 b 1 third => -ERR numkeys is "2", expected 1
		FCALL setex 1 b 1 0 => -ERR unknown function "setex": expected one of debit, credit, authorize, capture, void, setlimit, balance, outcome, holds
		FCALL other 1 b 1 0 => -ERR unknown function "other": expected one of debit, credit, authorize, capture, void, setlimit, balance, outcome, holds
		GET b => 75`)
}
