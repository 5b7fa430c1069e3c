package record

// Vantage is where a collector stands, and the further regions whose lines it reaches.
type Vantage struct {
	Region  string   `json:"region,omitempty"`
	Reaches []string `json:"reaches,omitempty"`
}

// Place is where a line is.
type Place struct {
	Region string `json:"region,omitempty"`
	Node   string `json:"node,omitempty"`
	Port   string `json:"port,omitempty"`
}

// Row is a line of the inventory.
type Row struct {
	Line string `json:"line"`
	Place
	Address string `json:"address,omitempty"`
}
