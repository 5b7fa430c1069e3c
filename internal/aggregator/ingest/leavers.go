package ingest

import (
	"net/http"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// takeLeavers keeps a wire.KindLeavers for the link's next report, and returns what the frame costs. It is free if it brings only
// new lines. Any beyond twice the longest list are dropped, which bounds what a liar can have kept.
func (l *link) takeLeavers(body []byte, price int) (int, error) {
	before := len(l.leavers)
	if before > l.LargestReport()/2 {
		return price, nil
	}
	if l.leavers == nil {
		l.leavers = wire.Leavers{}
	}
	if err := l.leavers.Add(body); err != nil {
		return price, wire.Refuse(0, http.StatusBadRequest, "%v", err)
	}
	if len(l.leavers)-before == len(body)/wire.LeaverSize {
		return 0, nil
	}
	return price, nil
}
