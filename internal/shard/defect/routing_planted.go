//go:build defects

package defect

var (
	// GatewayNeverDetours keeps a gateway on a direct path that is down.
	GatewayNeverDetours bool
	// TimeoutKeepsWrite lets a gateway send a write that it has refused at its CLIENT TIMEOUT.
	TimeoutKeepsWrite bool
)
