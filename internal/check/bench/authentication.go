package bench

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// newConn returns a blocking connection with the credentials of the load.
func (o *Options) newConn(address string) *respconn.Conn {
	return &respconn.Conn{Address: address, Dial: respconn.NewSecureDialer(respconn.DialTCP, o.GetCredentials)}
}

// beginAuthentication starts TLS and sends AUTH. A connection counts as dialing until the reply arrives.
func (o *Options) beginAuthentication(socket *eventloop.Conn, address string) error {
	current, err := o.GetCredentials()
	if err != nil {
		return err
	}
	if current.TLS != nil {
		socket.ConnectTLS(current.ConfigureTLS(address))
	}
	socket.Output = resp.AppendCommand(socket.Output, respconn.ListAuthArguments(current)...)
	socket.MarkDirty()
	return nil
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
