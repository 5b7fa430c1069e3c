package intake

import (
	"net/http"

	"github.com/quorvet/quorvet/internal/wire"
)

// Rehearsals hears how collectors' warm-ups for a coming epoch go.
type Rehearsals interface {
	// Seen says that a collector is running, though it may have nothing to report.
	Seen(collector uint32)
	Take(collector uint32, epoch uint64, window int64, findings wire.Findings)
}

func (in *Intake) seen(c caller) {
	if in.Rehearsals != nil {
		in.Rehearsals.Seen(c.id)
	}
}

func (in *Intake) rehearse(c caller, body []byte) error {
	epoch, window, findings, err := wire.SplitReport(body)
	if err != nil {
		return wire.Refuse(0, http.StatusBadRequest, "%v", err)
	}
	if in.Rehearsals != nil {
		in.Rehearsals.Take(c.id, epoch, window, findings)
	}
	return nil
}
