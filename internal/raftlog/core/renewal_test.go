package core

import (
	"testing"
	"time"
)

func TestAWitnessesRenewalWaitsForNoDisk(t *testing.T) {
	n := &Node{cfg: Config{ID: 1, Now: time.Now}, start: 7, watches: map[uint64]watch{}, log: new(storedLog)}
	n.Receive(Message{From: 2, Poll: &Poll{Nonce: 5, Start: 9, Renews: true}})
	if len(n.out.Writes) > 0 || len(n.out.Messages) != 1 || n.out.Messages[0].Answer.Nonce != 5 || n.out.Messages[0].Answer.Start != 7 {
		t.Errorf("it gave %+v", n.out)
	}
}
