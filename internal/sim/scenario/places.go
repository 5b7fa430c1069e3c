package scenario

import (
	"slices"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/liar"
	"github.com/quorvet/quorvet/internal/sim/score"
	"github.com/quorvet/quorvet/internal/sim/world"
)

// PortsOf returns the ports on which a duty's members report. lines has its lines' ids. There are none unless the scenario degrades some.
func (s *Stage) PortsOf(duty *wire.Duty, lines []uint32) (ports []world.Port) {
	if s.Degraded == 0 {
		return nil
	}
	for _, wiring := range duty.Wiring {
		key, _ := wiring.Keys()
		positions := slices.Collect(wiring.Positions(len(lines)))
		if key != 0 && len(positions) > 0 && int(lines[positions[0]]) < s.World.Config().Lines {
			ports = append(ports, world.Port{Number: lines[positions[0]] / world.PortLines, Key: key})
		}
	}
	return ports
}

// Places returns what a collector that does not run the test lists of some ports.
func (s *Stage) Places(window *world.Window, ports []world.Port, collector uint32) []fdr.PlaceP {
	switch {
	case len(ports) == 0:
		return nil
	case s.Lying.Has(collector):
		return s.Gang.Places(window, ports, collector)
	case s.Ailment(collector) == BadUplink:
		return liar.Frame(ports, nil)
	}
	return window.HonestPlaces(ports, collector)
}

// ScorePlaces compares a window's alerts on places with the truth. The stage must have its lines.
func (s *Stage) ScorePlaces(window int64, alerts []client.PlaceAlert) (row score.Places) {
	listed, actual := map[claim]bool{}, map[claim]bool{}
	for _, alert := range alerts {
		listed[claim{topology.Place{Region: alert.Region, Node: alert.Node, Port: alert.Port}, alert.Trouble == "dead"}] = true
	}
	for port, trouble := range s.World.PortTroubles(window) {
		line := port * world.PortLines
		committee, _, _ := s.Epoch.Position(line)
		promised := s.gradeOfClear(window, s.Epoch.Committees[committee].Members) == score.Prompt && s.Captured() == 0
		degraded, dead := claim{s.Epoch.Inventory.Place(line), false}, claim{s.Epoch.Inventory.Place(line), true}
		actual[degraded], actual[dead] = trouble.Degraded > 0, trouble.Dead
		if promised && s.isSureOf(window, port, trouble) {
			row.CountClear(listed[degraded])
		}
		if promised && trouble.Dead && s.Source == PValues { // Only a collector that pings can tell.
			row.CountClear(listed[dead])
		}
	}
	if s.Source == Metrics && len(alerts) > 0 {
		s.addPooled(actual, window)
	}
	row.Alerts = len(alerts)
	for said := range listed {
		if !actual[said] {
			row.False++
		}
	}
	return row
}

// A claim is that a place is degraded, or dead.
type claim struct {
	place topology.Place
	dead  bool
}

// isSureOf reports whether a degraded port must alert. The real test leaves out the lines that have faults of their own.
func (s *Stage) isSureOf(window int64, port uint32, trouble world.PortTrouble) bool {
	if s.Source == PValues {
		return trouble.Degraded >= world.PoolingWindows
	}
	return trouble.Degraded >= poolingPolls && !slices.ContainsFunc(s.recentEpisodes(window), func(e world.Episode) bool {
		return e.First <= port*world.PortLines && port*world.PortLines < e.First+uint32(e.Lines)
	})
}

// The real test needs poolingPolls to be sure of a degraded port. Its evidence is of the last evidenceWindows.
const poolingPolls, evidenceWindows = 6, 12

// recentEpisodes returns the faults of many lines that may be in the real test's evidence.
func (s *Stage) recentEpisodes(window int64) (episodes []world.Episode) {
	for past := window - evidenceWindows; past <= window; past++ {
		episodes = append(episodes, slices.DeleteFunc(s.World.Episodes(past), func(e world.Episode) bool { return e.Lines == 1 })...)
		if s.World.Stormy(past) {
			episodes = append(episodes, world.Episode{Lines: s.World.Config().Lines})
		}
	}
	return episodes
}

// addPooled adds what the real test may rightly say: that a port or a node was worse in the time that its evidence covers.
func (s *Stage) addPooled(actual map[claim]bool, window int64) {
	add := func(line uint32) {
		place := s.Epoch.Inventory.Place(line)
		actual[claim{place: place}], actual[claim{place: topology.Place{Region: place.Region, Node: place.Node}}] = true, true
	}
	for _, e := range s.recentEpisodes(window) {
		for line := e.First; line < e.First+uint32(e.Lines); line += world.PortLines {
			add(line)
		}
	}
	for past := window - evidenceWindows; past <= window; past++ {
		for port := range s.World.PortTroubles(past) {
			add(port * world.PortLines)
		}
	}
}
