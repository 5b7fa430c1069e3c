package placement

// Spreads returns, for each region that is served, the most seats that one region's collectors hold in one of its committees.
// A change moves few seats, so in a fleet with few spares it can end with more than a first deal would.
func (e *Epoch) Spreads() map[string]int {
	spreads := map[string]int{}
	for _, c := range e.Committees {
		if c.Region == "" || len(c.Lines) == 0 {
			continue
		}
		seats := map[string]int{}
		for _, id := range c.Members {
			if member := e.Collectors[id]; member.Region != "" && !member.Retired {
				seats[member.Region]++
				spreads[c.Region] = max(spreads[c.Region], seats[member.Region])
			}
		}
	}
	return spreads
}
