package ingest

import (
	"net/http"
	"sync/atomic"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Handovers is the aggregator's side of [wire.KindHandover].
type Handovers interface {
	// Question returns what a collector is being asked, or nil. A new question has a new address.
	Question(head *state.Head, collector uint32) *wire.Handover
	// Take handles a collector's question or answer, and returns the reply if there is one.
	Take(head *state.Head, collector uint32, message wire.Handover) *wire.Handover
}

// mostUnanswered is after how many questions in a row a link is taken for one that cannot answer.
const mostUnanswered = 4

// questions is what one link has been asked.
type questions struct {
	last       atomic.Pointer[wire.Handover]
	unanswered atomic.Int32
}

// ask sends the collector any question that it has not had yet.
func (l *link) ask(head *state.Head) {
	if l.Handovers == nil || l.asked.unanswered.Load() >= mostUnanswered {
		return
	}
	if question := l.Handovers.Question(head, l.id.Load()); question != nil && l.asked.last.Swap(question) != question {
		l.asked.unanswered.Add(1)
		l.send(question.Frame())
	}
}

func (l *link) handOver(c caller, body []byte) (reply []byte, _ *wire.Refusal) {
	message, err := wire.DecodeHandover(body)
	if err != nil {
		return nil, wire.Refuse(0, http.StatusBadRequest, "%v", err)
	}
	l.seen(c)
	if l.Handovers != nil {
		if answer := l.Handovers.Take(c.head, c.id, message); answer != nil {
			return answer.Frame(), nil
		}
	}
	return nil, nil
}
