package world

import (
	"cmp"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/sim/chance"
)

const (
	// PlaceCycle is the windows in a cycle of degraded ports and power cuts. It is long enough for their incidents to open and to end.
	PlaceCycle = 60
	// Each begins within the cycle's first placeOnsets windows, and lasts for placeWindows.
	placeOnsets, placeWindows = 10, 25
	// PoolingWindows is how long honest collectors take to be sure of a degraded port. They are suspicious before.
	PoolingWindows = 3
)

// A PortTrouble is what is wrong with a whole port. The zero value is none.
type PortTrouble struct {
	// Degraded counts the windows for which its lines have been slightly worse, this one included. That is no fault of any of them.
	Degraded int
	// Dead says that all its lines have a clear fault, which has just begun. After that their own alerts say enough.
	Dead bool
}

// BetweenPlaces reports whether a window is in the last part of its PlaceCycle, in which no port is degraded.
func BetweenPlaces(window int64) bool { return window%PlaceCycle >= placeOnsets+placeWindows }

// during returns for how many windows something that is drawn for a place's cycle has been going on, or 0.
func during(draw chance.Key, window int64) int {
	age := int(window%PlaceCycle) - draw.Below(placeOnsets) + 1
	if age < 1 || age > placeWindows {
		return 0
	}
	return age
}

// DegradedFor returns a port's PortTrouble.Degraded in a window.
func (w *World) DegradedFor(port uint32, window int64) int {
	draw := w.degradedKey.At(uint64(window / PlaceCycle)).At(uint64(port))
	if int(port) >= w.config.Lines/PortLines || draw.Uniform() >= w.config.Degraded {
		return 0
	}
	return during(draw.At(0), window)
}

// PortTroubles returns those of a window, by the ports' numbers. A world without degraded ports has none.
func (w *World) PortTroubles(window int64) map[uint32]PortTrouble {
	if w.config.Degraded == 0 {
		return nil
	}
	troubles := map[uint32]PortTrouble{}
	for port := range uint32(w.config.Lines / PortLines) {
		if age := w.DegradedFor(port, window); age > 0 {
			troubles[port] = PortTrouble{Degraded: age}
		}
	}
	for _, e := range w.Episodes(window) {
		if e.Lines == PortLines && e.Shift >= ClearShift && e.Start == window {
			troubles[e.First/PortLines] = PortTrouble{troubles[e.First/PortLines].Degraded, true}
		}
	}
	return troubles
}

// A Port is one that a committee tests.
type Port struct {
	Number uint32
	Key    fdr.PlaceKey
}

// HonestPlaces returns what an honest collector lists of some ports.
// A healthy port's p-value is uniform, and the same for all its collectors, which is the worst case for the merge.
func (w *Window) HonestPlaces(ports []Port, collector uint32) (listed []fdr.PlaceP) {
	for _, port := range ports {
		trouble, noise := w.Ports[port.Number], w.portKey.At(uint64(port.Number))
		p := noise.Uniform()
		if trouble.Degraded > 0 {
			p = math.Pow(1e-12, (float64(trouble.Degraded)+noise.At(uint64(collector)).Uniform())/PoolingWindows)
		}
		if rounded, _ := fdr.ParseP(p); rounded >= w.cut { // It is from 0 to 1.
			listed = append(listed, fdr.PlaceP{Key: port.Key, P: rounded})
		}
		if trouble.Dead {
			listed = append(listed, fdr.PlaceP{Key: port.Key.Dead(), P: fdr.Strong})
		}
	}
	return ByKey(listed)
}

// ByKey sorts places as a report has them.
func ByKey(places []fdr.PlaceP) []fdr.PlaceP {
	slices.SortFunc(places, func(a, b fdr.PlaceP) int { return cmp.Compare(a.Key, b.Key) })
	return places
}
