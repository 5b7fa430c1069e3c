package topology

// LineNames has the names of a cluster's lines, by their plain spelling. With it a sender can leave out a new line for which its whole edit would be refused.
type LineNames map[string]string

// NewLineNames indexes some names.
func NewLineNames(names []string) LineNames {
	index := make(LineNames, len(names))
	for _, name := range names {
		index[plain(name)] = name
	}
	return index
}

// CheckSpelling refuses a new name that is one of them, spelt in a second way.
func (n LineNames) CheckSpelling(name string) error {
	if twin, found := n[plain(name)]; found {
		return respelt("line", name, twin)
	}
	return nil
}

// NumberTwin is like Inventory.NumberTwin.
func (n LineNames) NumberTwin(name string) (string, bool) {
	for _, twin := range numberTwins(name) {
		if present, found := n[twin]; found {
			return present, true
		}
	}
	return "", false
}
