//go:build !defects

package defect

// The switches of a gateway's routing. See routing_planted.go for the effect of each.
const (
	GatewayNeverDetours = false
	TimeoutKeepsWrite   = false
)
