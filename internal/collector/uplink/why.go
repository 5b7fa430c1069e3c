package uplink

import (
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// So many graphs are read at once, and each for so long. Beyond either the answer is empty.
const (
	mostDrawing  = 8
	drawPatience = time.Second
)

// onWhy answers at once, with reasons or without, so that no page waits for this collector.
func (u *Uplink) onWhy(l *link, body []byte) error {
	question, err := wire.DecodeWhy(body)
	if err != nil {
		return err
	}
	if question.Graph != nil && u.config.Graph != nil {
		go func() { u.reply(l, u.draw(question.Line, *question.Graph).Frame(question.ID)) }()
		return nil
	}
	answer := wire.Why{ID: question.ID}
	if u.config.Why != nil {
		answer.Reasons = wire.Allowed(u.config.Why(question.Window, question.Line))
	}
	u.reply(l, answer.Frame())
	return nil
}

// draw returns soon even if the disk is stuck, since a link that leaves a question open is not asked for reasons.
func (u *Uplink) draw(line string, query wire.GraphQuery) (graph wire.Graph) {
	drawn := make(chan wire.Graph, 1)
	go func() {
		defer close(drawn)
		defer u.drawing.Add(-1)
		if u.drawing.Add(1) <= mostDrawing {
			drawn <- u.config.Graph(line, query)
		}
	}()
	select {
	case graph = <-drawn:
	case <-time.After(drawPatience):
	}
	return graph
}

// reply queues a frame that calls for no answer.
func (u *Uplink) reply(l *link, frame []byte) {
	u.mu.Lock()
	defer u.mu.Unlock()
	l.enqueue(frame)
}
