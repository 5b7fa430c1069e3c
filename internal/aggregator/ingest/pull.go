package ingest

import (
	"net/http"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// pulls are the old windows whose reports are wanted from one link. They are asked for
// one at a time, so that on a slow link at most one is ahead of a live report.
type pulls struct {
	mu sync.Mutex
	// understood says that the collector has sent wire.AnswersPulls, and declined that it has sent its flags without that.
	understood, declined bool
	// waiting has yet to be asked for, and asked is the one for which an answer is due, or 0.
	waiting []int64
	asked   int64
}

// pull asks for the report on a window that is past its deadline, even if the link has carried it before.
func (l *link) pull(window int64) {
	p := &l.pulls
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.understood:
		if !slices.Contains(p.waiting, window) {
			p.waiting = append(p.waiting, window)
		}
		l.askNext()
	case window <= l.newest.Load():
		// This collector sends no report twice on a link, unless it was refused. It then sends all from that one on.
		l.newest.Store(window - 1)
		go func() {
			l.refuse(wire.Refuse(window, http.StatusTooManyRequests, "there was no room for the report on window %d: send it again", window))
			l.sendStatus()
		}()
	default:
		go l.send(wire.WindowFrame(wire.KindRequest, window))
	}
}

// askNext needs l.pulls.mu.
func (l *link) askNext() {
	p := &l.pulls
	for p.asked == 0 && len(p.waiting) > 0 {
		window := p.waiting[0]
		if p.waiting = p.waiting[1:]; !l.Head().LateFinal(window) {
			p.asked = window
			go l.send(wire.WindowFrame(wire.KindPull, window))
		}
	}
}

// pullAnswered asks for the next window, and returns the one for which an answer was due, or 0.
func (l *link) pullAnswered() (due int64) {
	p := &l.pulls
	p.mu.Lock()
	defer p.mu.Unlock()
	due, p.asked = p.asked, 0
	l.askNext()
	return due
}

func (p *pulls) hear(answersPulls bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.understood = p.understood || answersPulls
	p.declined = !p.understood
}

// sentUnasked returns the newest window that the link has carried, if its collector sends the oldest first. Otherwise it is 0.
func (l *link) sentUnasked() int64 {
	l.pulls.mu.Lock()
	defer l.pulls.mu.Unlock()
	if !l.pulls.declined {
		return 0
	}
	return l.newest.Load()
}
