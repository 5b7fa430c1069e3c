package anchors

import "github.com/quorvet/quorvet/internal/model/wire"

// Polls returns the question of each open poll, by committee. Mergers put them to their collectors.
func (x *Exchange) Polls() map[int]*wire.Anchors {
	x.mu.Lock()
	defer x.mu.Unlock()
	questions := make(map[int]*wire.Anchors, len(x.polls))
	for committee, p := range x.polls {
		questions[committee] = p.question
	}
	return questions
}
