package client

// Preferred indexes the replica that the client asks first.
func (c *Client) Preferred() int { return int(c.preferred.Load()) }
