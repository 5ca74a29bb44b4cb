package server

// minWriteOnlyCount writes without any read show that a client sends its reads on other connections.
const minWriteOnlyCount = 64

// countDataRequest makes a connection passive until its first read, because writes wait for their batch anyway.
func (n *nodeSession) countDataRequest(isWrite bool) {
	if n.hasRead {
		return
	}
	if n.hasRead = !isWrite; isWrite {
		n.writeOnlyCount++
	}
	n.connection.socket.SetPassive(isWrite && n.writeOnlyCount >= minWriteOnlyCount)
}
