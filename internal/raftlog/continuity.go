package raftlog

import "encoding/binary"

// trace is what a run leaves in the machine's memory, so that the next can tell its disk from an older copy.
type trace struct {
	Run uint64
	// End covers every write on which the run has made a promise.
	End chainEnd
}

// previousRun returns the run all of whose promises the store holds, or 0 if there is none.
func (r *replica) previousRun() uint64 {
	var left trace
	if _, err := binary.Decode(r.raftLog.cfg.Memory.Load(), binary.BigEndian, &left); err != nil {
		return 0
	}
	if end := r.store.chainEnd(); end == left.End || end.Run == left.Run && end.Links >= left.End.Links {
		return left.Run
	}
	return 0
}

// leaveTrace must come before any promise that rests on the writes up to end.
func (r *replica) leaveTrace(end chainEnd) error {
	value, _ := binary.Append(nil, binary.BigEndian, trace{r.store.run, end}) // This type always encodes.
	return r.raftLog.cfg.Memory.Store(value)
}
