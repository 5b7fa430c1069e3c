package raftlog

import (
	"testing"
	"time"
)

func TestAnEchoIsOverdueUntilItIsRead(t *testing.T) {
	e, err := newEcho(nil)
	check(t, err)
	sent := time.Now()
	later := sent.Add(time.Second)
	if e.overdue(sent, time.Second) || e.overdue(later.Add(-1), time.Second) || !e.overdue(later, time.Second) {
		t.Fatal("an unread byte is not overdue from one interval on")
	}
	e.close()
	if e.listen(); e.overdue(later, time.Second) {
		t.Fatal("a byte that was read is overdue")
	}
}
