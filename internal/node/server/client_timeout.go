package server

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

func answerClientTimeout(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	session, isGateway := c.session.(GatewaySession)
	if !isGateway {
		return nil, errors.New("CLIENT TIMEOUT needs a connection to a gateway")
	}
	milliseconds, err := strconv.ParseInt(string(arguments[2]), 10, 32)
	if err != nil || milliseconds < 0 {
		return nil, fmt.Errorf("timeout %s of CLIENT TIMEOUT must be between 0 and %d milliseconds", quoteArgument(arguments[2]), math.MaxInt32)
	}
	session.SetTimeout(time.Duration(milliseconds) * time.Millisecond)
	return resp.AppendSimpleString(output, "OK"), nil
}
