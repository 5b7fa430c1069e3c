package recorder

import (
	"cmp"
	"math"
	"slices"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// ofPort is the truth about a claim on a port. A port is degraded for minutes, and dead for a few windows.
// The script has no lines fail with it, as the cluster must decide places without them.
func (s Script) ofPort(window int64, claim record.Claim) condition {
	const degradedFor, deadFor = 20, 3 // windows
	name := hash(claim.Name())
	switch u := s.draw("degraded", uint64(window/degradedFor), name); {
	case claim.Dead && s.draw("dead port", uint64(window/deadFor), name) < 0.01:
		return plain
	case claim.Dead:
	case u < 0.03:
		return plain
	case u < 0.06:
		return weak
	}
	return normal
}

// placeVerdicts tests a duty's ports as its lines are tested. A report in JSON has no places.
func (c *collector) placeVerdicts(duty *wire.Duty, window int64, test func(l line, state condition) float64) (said []record.PlaceVerdict) {
	if _, posts := c.uplink.(*poster); posts || !c.script.Ports {
		return nil
	}
	for _, wiring := range duty.Wiring {
		for _, dead := range []bool{false, true} {
			claim := record.Claim{Region: wiring.Region, Node: wiring.Node, Port: wiring.Port, Dead: dead}
			state, lines := c.script.ofPort(window, claim), len(slices.Collect(wiring.Positions(len(duty.Lines))))
			if p := test(line{hash: hash(claim.Name() + claim.Trouble())}, state); !math.IsNaN(p) && p <= duty.Cut {
				said = append(said, record.PlaceVerdict{Claim: claim, P: p, Lines: lines, Faulty: state.faulty()})
			}
		}
	}
	return said[:min(len(said), wire.MaxPlaces(len(duty.Lines)))]
}

func encodePlaces(said []record.PlaceVerdict) (places []fdr.PlaceP) {
	for _, v := range said {
		key := fdr.KeyOf(v.Region, v.Node, v.Port)
		if v.Dead {
			key = key.Dead()
		}
		p, _ := fdr.ParseP(v.P) // The script's p-values are between 0 and 1.
		places = append(places, fdr.PlaceP{Key: key, P: p})
	}
	slices.SortFunc(places, func(a, b fdr.PlaceP) int { return cmp.Compare(a.Key, b.Key) })
	return places
}
