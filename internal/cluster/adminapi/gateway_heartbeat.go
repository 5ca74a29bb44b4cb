package adminapi

import "time"

// GatewayHeartbeatInterval separates the line breaks with which a gateway shows its supervisor that its event loops run.
const GatewayHeartbeatInterval = time.Second
