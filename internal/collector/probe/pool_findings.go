package probe

import (
	"github.com/quorvet/quorvet/internal/collector/places"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// notableAt is the p-value from which a finding is handed over. A report lists fewer.
const notableAt = 1e-4

// readdressing is how long all of a port's addresses may be out of date, while they still count as current.
const readdressing = wire.UsualLag

// handOverPlaces gives the host the findings as they stand.
func (p *Prober) handOverPlaces() {
	had := len(p.findings) > 0
	p.findings = p.findings[:0]
	for _, pl := range p.pools {
		if e := pl.scatter.E(p.now); e >= 1/notableAt && p.clearsPath(pl) {
			reason := wire.Reason{Metric: wire.LossMetric, Value: pl.scatter.Loss()}
			p.findings = append(p.findings, places.Finding{Key: pl.key, P: 1 / e, Reason: reason})
		}
		if pl.silence.P(p.now) <= notableAt && p.provesDead(pl) {
			p.findings = append(p.findings, places.Finding{Key: pl.key, Dead: true, P: pl.silence.P(p.now), Answered: pl.everAnswered()})
		}
	}
	if had || len(p.findings) > 0 {
		p.Places.FoundPlaces(p.findings)
	}
}

func (pl *pool) everAnswered() (lines []string) {
	for _, l := range pl.lines {
		if l.pooled.hasAnswered {
			lines = append(lines, l.Line)
		}
	}
	return lines
}

// provesDead reports whether a pool's silence is that of the whole place, and not of some households or of the collector's own network.
func (p *Prober) provesDead(pl *pool) bool {
	if !pl.whole || p.now-pl.silentAt < readdressing || p.now-p.network.worked > timeout+checkPatience {
		return false
	}
	up, silent := 0, 0
	for _, l := range pl.lines {
		if !l.wasUp() {
			continue
		}
		if up++; !l.sturdy() {
			continue
		}
		if l.pooled.unanswered == 0 || p.now-l.pooled.silentSince < 2*glance {
			return false
		}
		silent++
	}
	return silent >= fdr.FewestInPlace && 2*silent > up
}
