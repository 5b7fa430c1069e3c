package uplink

import (
	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Ask sends a question about anchors once, to the most preferred aggregator
// that is linked. The answer comes to OnAnchors. It never blocks.
func (u *Uplink) Ask(question wire.Anchors) {
	frame := question.Frame()
	u.mu.Lock()
	defer u.mu.Unlock()
	for l := range u.links {
		l.enqueue(frame)
		return
	}
}

// NoAnchors answers a poll for a test that keeps no baselines.
func NoAnchors(poll wire.Anchors) *wire.Anchors {
	var pack anchor.Pack
	for _, position := range poll.Asked {
		pack.Add(anchor.Line{Number: position}, wire.MaxAnchorsSize)
	}
	answer := poll.Reply()
	answer.Lines = pack.Bytes()
	return answer
}

func (u *Uplink) onAnchors(l *link, body []byte) error {
	message, err := wire.DecodeAnchors(body)
	if err != nil {
		return err
	}
	if answer := u.config.OnAnchors(message); answer != nil {
		u.reply(l, answer.Frame())
	}
	return nil
}
