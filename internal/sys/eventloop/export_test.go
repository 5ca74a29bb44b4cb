package eventloop

// CountPrefetchedLines returns 0 until the connection has a prefetch list.
func (c *Conn) CountPrefetchedLines() int {
	if c.requestObjects == nil {
		return 0
	}
	return c.requestObjects.CountLines()
}
