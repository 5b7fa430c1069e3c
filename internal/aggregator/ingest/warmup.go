package ingest

import (
	"net/http"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// WarmupReports hears how collectors' warm-ups for a coming epoch go.
type WarmupReports interface {
	// Seen says that a collector is running, though it may have nothing to report.
	Seen(collector uint32)
	// Expect says that it sends warm-up reports.
	Expect(collector uint32)
	Take(collector uint32, epoch uint64, window int64, findings wire.Findings)
}

func (in *Server) seen(c caller) {
	in.Census.Heard(c.id, in.Now())
	if in.WarmupReports != nil {
		in.WarmupReports.Seen(c.id)
	}
}

func (in *Server) takeWarmupReport(c caller, body []byte) error {
	epoch, window, findings, err := wire.SplitReport(body)
	if err != nil {
		return wire.Refuse(0, http.StatusBadRequest, "%v", err)
	}
	if in.WarmupReports != nil {
		in.WarmupReports.Take(c.id, epoch, window, findings)
	}
	return nil
}
