package cluster

import (
	"net"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

// Each call stands for a cluster whose aggregators have yet to start, or are down.
func TestNoAddressIsGivenToTwoClusters(t *testing.T) {
	given := map[string]bool{}
	for range 160 {
		for _, address := range must.Get(FreeAddresses(5)) {
			if given[address] {
				t.Fatalf("%s was given twice", address)
			}
			given[address] = true
			must.Do(must.Get(net.Listen("tcp", address)).Close())
		}
	}
}
