//go:build integration

package admin_test

import (
	"runtime"
	"testing"
)

// A drill needs up to a core. Collectors that get less fall ever further behind, until they miss every cutoff.
var cores = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

// takeCores waits until the machine has room for another drill.
func takeCores(t *testing.T) {
	cores <- struct{}{}
	t.Cleanup(func() { <-cores })
}
