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

// Edit is one attempt at an edit of the inventory. No two edits give the same address, so an address tells which one a line shows.
type Edit struct {
	Change
	Put    []Row    `json:"put"`
	Retire []string `json:"retire,omitempty"`
	// Wrong says that it also had a row that is not valid.
	Wrong bool `json:"wrong,omitempty"`
	// Hasty says that its sender hung up early.
	Hasty bool `json:"hasty,omitempty"`
	// FirstWindow is from when the answer said that its lines count, and Error what else it said.
	FirstWindow int64  `json:"first_window,omitempty"`
	Error       string `json:"error,omitempty"`
}

// Export is the whole inventory as one replica gave it, less the rows that are as they were Founded.
type Export struct {
	Replica int      `json:"replica"`
	Began   Time     `json:"began"`
	Ended   Time     `json:"ended"`
	Changed []Row    `json:"changed,omitempty"`
	Gone    []string `json:"gone,omitempty"`
}

// Polled has the lines about whose anchors a committee was asked after a window.
type Polled struct {
	Window int64    `json:"window"`
	Lines  []string `json:"lines"`
}

// Told has the addresses that a collector has newly been given, by line.
type Told struct {
	Collector string            `json:"collector"`
	At        Time              `json:"at"`
	Addresses map[string]string `json:"addresses"`
}
