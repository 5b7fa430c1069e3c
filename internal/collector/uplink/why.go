package uplink

import "github.com/quorvet/quorvet/internal/model/wire"

// onWhy answers at once, with reasons or without, so that no page waits for this collector.
func (u *Uplink) onWhy(l *link, body []byte) error {
	question, err := wire.DecodeWhy(body)
	if err != nil {
		return err
	}
	answer := wire.Why{ID: question.ID}
	if u.config.Why != nil {
		answer.Reasons = wire.Allowed(u.config.Why(question.Window, question.Line))
	}
	u.reply(l, answer.Frame())
	return nil
}

// reply queues a frame that calls for no answer.
func (u *Uplink) reply(l *link, frame []byte) {
	u.mu.Lock()
	defer u.mu.Unlock()
	l.enqueue(frame)
}
