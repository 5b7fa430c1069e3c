package incident

import (
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Decisive returns the least strength at which one alert opens an incident.
func (p Policy) Decisive(rule *fdr.Rule, window time.Duration) wire.Strength {
	e := p.decisive(rule, window)
	strength := wire.StrengthOf(e)
	if float64(strength.Value()) < e {
		strength++
	}
	return strength
}
