package ingest

import (
	"net/http"
	"sync/atomic"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Anchors is the aggregator's side of [wire.KindAnchors].
type Anchors interface {
	// Question returns what a collector is being asked, or nil. A new question has a new address.
	Question(head *state.Head, collector uint32) *wire.Anchors
	// Take handles a collector's question or answer, and returns the reply if there is one. It must not block on an answer.
	Take(head *state.Head, collector uint32, message wire.Anchors) *wire.Anchors
}

// mostUnanswered is after how many questions in a row a link is taken for one that cannot answer.
const mostUnanswered = 4

// questions is what one link has been asked.
type questions struct {
	last       atomic.Pointer[wire.Anchors]
	unanswered atomic.Int32
	// first says that the collector's reports come here, and not only their copies. One aggregator's polls are enough.
	first atomic.Bool
	// mostRoom is the most that any of them has given. Its answer may come after later questions.
	mostRoom atomic.Uint32
}

func (q *questions) room() int { return int(q.mostRoom.Load()) }

// question returns the frame of any question that the collector has not had yet. told is the revision that it has had time to fetch.
func (l *link) question(head *state.Head, told uint64) []byte {
	if l.Anchors == nil || !l.asked.first.Load() || l.asked.unanswered.Load() >= mostUnanswered {
		return nil
	}
	if question := l.Anchors.Question(head, l.id.Load()); question != nil && question.Revision <= told && l.asked.last.Swap(question) != question {
		l.asked.unanswered.Add(1)
		l.asked.mostRoom.Store(max(l.asked.mostRoom.Load(), question.Room))
		return question.Frame()
	}
	return nil
}

// awaitsAnchors implements handling. An answer to a poll is only kept, and is read when the poll closes.
func (l *link) awaitsAnchors(body []byte) bool {
	return l.asked.unanswered.Load() > 0 && wire.AnswersPoll(body)
}

func (l *link) takeAnchors(c caller, body []byte) (reply []byte, _ *wire.Refusal) {
	message, err := wire.DecodeAnchors(body)
	if err != nil {
		return nil, wire.Refuse(0, http.StatusBadRequest, "%v", err)
	}
	l.seen(c)
	if l.Anchors != nil {
		if answer := l.Anchors.Take(c.head, c.id, message); answer != nil {
			return answer.Frame(), nil
		}
	}
	return nil, nil
}
