package ingest

import (
	"errors"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// An edit of every committee has the whole fleet fetch at once, and assignments are built one at a time. The last may take longer
// than a collector waits for an answer. It would then drop its link, and have another owner build the same. So a slow fetch is
// answered beside the link's other frames, and Statuses meanwhile show that the link works.

const (
	// promptFetch is how long a link's next frame waits for the answer to a fetch.
	promptFetch = 50 * time.Millisecond
	// longestFetch is when the Statuses stop, so that the collector asks elsewhere.
	longestFetch = 6 * wire.LinkTimeout
)

// fetch answers a KindFetch. Only the link's reader calls it.
func (l *link) fetch(c caller, body []byte) {
	if l.fetched != nil { // One at a time, and in order.
		<-l.fetched
	}
	done := make(chan struct{})
	l.fetched = done
	go func() {
		defer close(done)
		l.answerFetch(c, body)
	}()
	select {
	case <-done:
	case <-time.After(promptFetch):
		go l.reassureUntil(done)
	}
}

// answerFetch ends the connection if there is no answer.
func (l *link) answerFetch(c caller, body []byte) {
	err := l.patiently(c, func(c caller) error {
		frame, err := l.assignments.answer(c, body)
		if err == nil {
			l.send(c.seatFrames(), frame)
		}
		return err
	})
	if err == nil || l.retired.Load() { // Another link may have the connection by now.
		return
	}
	if refusal, ok := errors.AsType[*wire.Refusal](err); ok {
		l.refuse(l.answered(refusal))
	}
	l.conn.Close()
}

func (l *link) reassureUntil(done <-chan struct{}) {
	for began := time.Now(); time.Since(began) < longestFetch; {
		select {
		case <-done:
			return
		case <-time.After(wire.StatusDelay):
			l.statuses.owe(l)
		}
	}
}
