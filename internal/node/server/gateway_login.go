package server

// A machine's gateway has no secret. It presents the machine's certificate, and has checked the role of its own client.

// gatewayLogin cannot be the login of a user, whose name has no spaces.
var gatewayLogin = login{user: "of a machine's gateway"}

// authenticateGateway reports whether it has authenticated a pending connection by its certificate.
func (c *connection) authenticateGateway() bool {
	if len(c.socket.GetVerifiedChains()) == 0 || c.findRole(gatewayLogin) == roleConnect {
		return false
	}
	c.finishLogin(gatewayLogin, c.findRole(gatewayLogin))
	return true
}

// findRole returns roleConnect if the login is not valid.
func (c *connection) findRole(attempt login) role {
	if attempt != gatewayLogin {
		return c.server.users.FindRole(attempt.user, attempt.secretHash)
	}
	if c.server.certificates.CheckPeer(c.socket.GetVerifiedChains(), "") != nil {
		return roleConnect
	}
	if c.node == nil { // Gateways send each other writes only on links (allowsLinkWrite).
		return roleRead
	}
	return roleWrite
}
