package incident_test

import (
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestManyLinesThatHangUpAtOncePageUnlessSomethingElseSaysPower(t *testing.T) {
	everywhere := func(cause wire.Cause) func(uint32) wire.Cause { return func(uint32) wire.Cause { return cause } }
	onePort := func(line uint32) wire.Cause {
		if line < port {
			return wire.HungUp
		}
		return wire.CauseAwaited // So a committee says of a line that has lost its power.
	}
	for name, c := range map[string]struct {
		window seen
		cause  func(line uint32) wire.Cause
		pages  int
	}{
		"a node hangs up":                  {seen{off: span(0, node)}, everywhere(wire.HungUp), 1},
		"a port does":                      {seen{off: span(0, port)}, everywhere(wire.HungUp), 1},
		"a port does, beside a power cut":  {seen{off: span(0, 6*port)}, onePort, 1},
		"a node loses its power":           {seen{off: span(0, node)}, everywhere(wire.CauseAwaited), 0},
		"households hang up here or there": {seen{off: every(30, 0, 5*node/30)}, everywhere(wire.HungUp), 0},
	} {
		s := newScene(t, 10*node)
		s.causes = func(_ int64, lines lineset.Set) map[uint32]wire.Cause {
			causes := map[uint32]wire.Cause{}
			for line := range lines.All() {
				causes[line] = c.cause(line)
			}
			return causes
		}
		s.play(1, c.window)
		first := s.pages()
		s.play(60, c.window)
		if titles := strings.Join(s.titles(), "; "); first != c.pages || s.pages() != c.pages || strings.Contains(titles, "hung up") != (c.pages > 0) {
			t.Errorf("%s: %d pages at first, and %d in all: %s", name, first, s.pages(), titles)
		}
	}
}

func TestAPowerCutDoesNotPageForTheHangUpsBeforeIt(t *testing.T) {
	s, down := newScene(t, 10*node), seen{off: span(0, port)}
	s.answer(wire.HungUp)
	s.play(12, down)
	s.play(60, seen{})
	s.answer(wire.CauseAwaited)
	s.play(12, down)
	s.expect("power resolved critical port region-0/node-0/port-0 0", "power open warning port region-0/node-0/port-0 48")
}
