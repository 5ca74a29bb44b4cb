package server

// minWriteRunLength consecutive writes show that a client sends its reads on other connections.
const minWriteRunLength = 64

// countDataCommand makes a connection passive while it carries only writes, which wait for their batch anyway.
func (c *connection) countDataCommand(isWrite bool) {
	runLength := &c.writeRunLength
	if c.isForwarded { // These share a socket.
		runLength = &c.server.forwardedWriteRunLength
	}
	if isWrite {
		*runLength++
	} else {
		*runLength = 0
	}
	c.socket.SetPassive(*runLength >= minWriteRunLength)
}
