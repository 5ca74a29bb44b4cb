package bench

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

// newConn returns a blocking connection with the credentials of the load.
func (o *Options) newConn(address string) *respconn.Conn {
	return &respconn.Conn{Address: address, Dial: respconn.NewSecureDialer(respconn.DialTCP, o.GetCredentials)}
}

// beginAuthentication starts TLS and sends AUTH. The connection counts as dialing until the reply arrives.
func (c *connection) beginAuthentication() {
	current, err := c.driver.options.GetCredentials()
	if err != nil {
		c.route.HandleClose(err)
		return
	}
	if current.TLS != nil {
		c.socket.ConnectTLS(current.ConfigureTLS(c.route.GetAddress()))
	}
	c.isAuthenticating = true
	c.SendCommand(respconn.ListAuthArguments(current)...)
}

func (c *connection) handleAuthReply(input []byte) (consumed int) {
	reply, consumed, err := resp.ParseReply(input)
	if err == nil {
		err = respconn.CheckAuthReply(reply)
	}
	if err != nil {
		c.route.HandleClose(err)
		return len(input)
	}
	if consumed > 0 {
		c.isAuthenticating = false
		c.route.HandleOpen()
	}
	return consumed
}
