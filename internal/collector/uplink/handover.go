package uplink

import "github.com/quorvet/quorvet/internal/model/wire"

// Ask sends a question about baselines once, to the most preferred aggregator
// that is linked. The answer comes to OnHandover. It never blocks.
func (u *Uplink) Ask(question wire.Handover) {
	frame := question.Frame()
	u.mu.Lock()
	defer u.mu.Unlock()
	for l := range u.links {
		l.enqueue(frame)
		return
	}
}

// noBaselines answers for a test that keeps none.
func noBaselines(question wire.Handover) *wire.Handover {
	answer := question.Reply()
	for _, position := range question.Asked {
		answer.Answers[position] = wire.Expected{Complete: true}
	}
	return answer
}

func (u *Uplink) onHandover(l *link, body []byte) error {
	message, err := wire.DecodeHandover(body)
	if err != nil {
		return err
	}
	if answer := u.config.OnHandover(message); answer != nil {
		u.reply(l, answer.Frame())
	}
	return nil
}
