package score

// Places is the score of the alerts on ports and nodes, in one window or in many.
type Places struct {
	Alerts int `json:"alerts"`
	False  int `json:"false"`
	// Clear counts the troubles that most of their committee were sure of, and told at the close. ClearFound of those alerted.
	Clear      int `json:"clear"`
	ClearFound int `json:"clear_found"`
	// MeanFDP is set for many windows. It is reckoned as that of lines is.
	MeanFDP float64 `json:"mean_fdp,omitempty"`
}

// CountClear takes a clear trouble.
func (p *Places) CountClear(found bool) {
	p.Clear++
	p.ClearFound += count(found)
}

// Recall returns the share of the clear troubles that alerted.
func (p Places) Recall() float64 { return recall(p.ClearFound, p.Clear) }

func (p *Places) add(window Places, windows int) {
	p.Alerts, p.False, p.Clear, p.ClearFound = p.Alerts+window.Alerts, p.False+window.False, p.Clear+window.Clear, p.ClearFound+window.ClearFound
	p.MeanFDP += float64(window.False) / float64(max(1, window.Alerts)*windows)
}
