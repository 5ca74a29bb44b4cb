package server

// BeginClientMove is BeginMove for the connection of client. It returns nil if that cannot move.
func (*Server) BeginClientMove(client Client) *Move {
	c := client.(*connection)
	if !c.isMovable() {
		return nil
	}
	c.socket.PauseInput()
	return &Move{c}
}
