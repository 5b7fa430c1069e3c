// Inventory measures what changing addresses cost. See docs/inventory.md.
//
//	go run ./lab/inventory lag    false alerts, by how late a new address is heard of
//	go run ./lab/inventory load   windows' latency, on a real cluster
//	go run ./lab/inventory day    restarts after a day of changes
//	go run ./lab/inventory probes the FDP of real collectors
package main

import (
	"github.com/alecthomas/kong"
)

func main() {
	var commands struct {
		Lag    lag    `cmd:""`
		Day    day    `cmd:""`
		Probes probes `cmd:""`
		Load   load   `cmd:""`
	}
	parsed := kong.Parse(&commands)
	parsed.FatalIfErrorf(parsed.Run())
}
