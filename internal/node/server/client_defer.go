package server

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// answerClientDefer sets whether the connection accepts replies out of order.
func answerClientDefer(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	isAccepted, err := parseSwitch("CLIENT DEFER", arguments[2])
	if err != nil {
		return nil, err
	}
	c.session.SetDeferral(isAccepted)
	return resp.AppendSimpleString(output, "OK"), nil
}

func parseSwitch(commandName string, argument []byte) (isOn bool, err error) {
	if isOn = isKeyword(argument, "on"); !isOn && !isKeyword(argument, "off") {
		return false, fmt.Errorf("mode %s of %s must be ON or OFF", quoteArgument(argument), commandName)
	}
	return isOn, nil
}
