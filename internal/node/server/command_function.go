package server

import (
	"fmt"
	"strings"
)

// resolveFunction returns the command that "FCALL function numkeys key [key ...] [argument ...]" calls, and
// its arguments. caller is FCALL or FCALL_RO. It may overwrite numkeys in arguments.
func resolveFunction(caller *command, arguments [][]byte) (*command, [][]byte, error) {
	name, keyCount := arguments[1], arguments[2]
	function, functionArguments := findCommand(name), arguments[1:]
	switch {
	case function == nil || !caller.canCall(function):
		return nil, nil, fmt.Errorf("unknown function %s: expected one of %s", quoteArgument(name), strings.Join(listFunctionNames(caller), ", "))
	case function.keys.isCounted:
	case string(keyCount) != "1":
		return nil, nil, fmt.Errorf("numkeys is %s, expected 1", quoteArgument(keyCount))
	default:
		functionArguments = arguments[2:]
		functionArguments[0] = name
	}
	if !function.acceptsArgumentCount(len(functionArguments)) {
		return nil, nil, newArityError(function.name)
	}
	return function, functionArguments, nil
}

func (c *command) canCall(function *command) bool {
	return function.isFunction && function.role <= c.role
}

func listFunctionNames(caller *command) (names []string) {
	for index := range commands {
		if caller.canCall(&commands[index]) {
			names = append(names, commands[index].name)
		}
	}
	return names
}
