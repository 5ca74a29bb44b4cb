package server

import (
	"fmt"
	"strings"
)

// resolveFunction returns the command that "FCALL function 1 key [argument ...]" calls, and its arguments.
// It overwrites numkeys in arguments.
func resolveFunction(arguments [][]byte) (*command, [][]byte, error) {
	name, keyCount := arguments[1], arguments[2]
	function, functionArguments := findCommand(name), arguments[2:]
	switch {
	case string(keyCount) != "1":
		return nil, nil, fmt.Errorf("numkeys is %s, expected 1", quoteArgument(keyCount))
	case function == nil || !function.isFunction:
		return nil, nil, fmt.Errorf("unknown function %s: expected %s", quoteArgument(name), strings.Join(listFunctionNames(), " or "))
	case !function.acceptsArgumentCount(len(functionArguments)):
		return nil, nil, newArityError(function.name)
	}
	functionArguments[0] = name
	return function, functionArguments, nil
}

func listFunctionNames() (names []string) {
	for index := range commands {
		if commands[index].isFunction {
			names = append(names, commands[index].name)
		}
	}
	return names
}
