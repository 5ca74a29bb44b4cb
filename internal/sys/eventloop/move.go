package eventloop

// CanMove reports whether MoveTo may be called: the connection is open, has finished any handshake, and has sent all output.
func (c *Conn) CanMove() bool {
	return c.CanDetach() && c.diversion == nil && !c.hasEndedInput && c.CountUnsent() == 0 && (c.tls == nil || len(c.tls.output) == 0)
}

// MoveTo continues an accepted client connection on target, another loop of this process, with its TLS session and
// its kept input. The present handler sees only HandleClose. It must not be called inside HandleInput.
func (c *Conn) MoveTo(target *Loop, accept func(*Conn) Handler) error {
	fd, err := duplicateDescriptor(c.fd)
	if err != nil {
		return err
	}
	session, keptInput := c.tls, c.keptInput
	c.tls, c.keptInput = nil, nil
	c.Close()
	target.postSocket(fd, func() {
		// It fails only if the client has gone.
		_ = target.AdoptConn(fd, keptInput, func(moved *Conn) Handler {
			moved.tls, moved.remoteAddress, moved.relayAddress = session, c.remoteAddress, c.relayAddress
			return accept(moved)
		})
	})
	return nil
}
