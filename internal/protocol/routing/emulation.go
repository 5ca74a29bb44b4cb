package routing

// Emulation makes a Router load the nodes as a Redis Cluster library does. Every request goes to the leader
// and is answered in order, without hedging, endpoints or a client-timed lease.
type Emulation uint8

const (
	// EmulateNone is the behavior of the Go client.
	EmulateNone Emulation = iota
	// EmulateSeparateConnections keeps reads and writes on separate connections.
	EmulateSeparateConnections
	// EmulateSharedConnections sends all requests on the connections of Options.Reads.
	EmulateSharedConnections
)
