package ingest

import (
	"net/http"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// These stand for the collectors that cannot say what they are.
var (
	earlierRelease = wire.About{Version: "pre-0.5"}
	jsonReporter   = wire.About{Version: "json"}
)

// noteLink enters a new link in the census. No earlier release asks for a preface.
func (l *link) noteLink(c caller, prefaced bool) {
	if certified, ok := l.conn.(interface {
		Validity() (from, until time.Time)
	}); ok {
		from, until := certified.Validity()
		l.Census.Presented(c.id, l.Now(), from, until)
	}
	if !prefaced {
		l.Census.Told(c.id, l.Now(), earlierRelease)
	}
}

// noteReport enters a report, unless it was refused for what it says. One that came too late must show its lag.
func (in *Server) noteReport(c caller, window int64, findings wire.Findings, refusal *wire.Refusal) {
	if refusal == nil || refusal.Code == http.StatusTooManyRequests || window <= in.Reports.Over() {
		in.Census.Reported(c.id, in.Now(), window, findings.Blind())
	}
}

// welcome returns the KindWelcome that must come before a Status, if any. The caller holds l.facts.mu.
func (l *link) welcome(head *state.Head) []byte {
	config := head.MetricConfigOf(l.id.Load()).ID
	if !l.describes.Load() || l.welcomed == config {
		return nil
	}
	l.welcomed = config
	return wire.Frame(wire.KindWelcome, []byte(config))
}
