package stream

import "time"

// A label can hold a state in two ways, and each needs its own reading of a 0:
//
//	state{state="up"} 0, state{state="down"} 1, state{state="testing"} 0    a set: all come in every poll, and the present one is 1
//	state{state="down"} 0                                                  a label that changes with the value
//
// A Form is which of them a series has shown.
type Form struct {
	Set, Changing bool
	zeroAt        int64 // the time of the last 0 under a word that is not healthy
	// unknownToo says that a set has a series for a failed query.
	unknownToo bool
}

// NoteUnknown takes a sample under a word which says that the device could not tell.
func (f *Form) NoteUnknown() { f.unknownToo = true }

// OnlyOnesTell reports whether a 0 under the healthy word says nothing by itself, since it also comes with a failed query.
func (f *Form) OnlyOnesTell() bool { return f.Set && f.unknownToo }

// Counts reports whether a sample under a state's label says what the state is. Newest is the time of the last that did, or 0.
// Spare says that it is a 0 under a word that is not healthy.
func (f *Form) Counts(at, newest int64, spare bool) bool {
	if spare {
		f.zeroAt, f.Set = max(f.zeroAt, at), f.Set || !f.Changing && at <= newest+int64(oneWrite)
		return f.Changing && at > newest+int64(oneWrite)
	}
	if time.Duration(at-f.zeroAt).Abs() < oneWrite {
		f.Set, f.Changing = true, false
	}
	f.Changing = f.Changing || !f.Set && newest != 0 && at > newest+int64(oneWrite) && f.zeroAt < newest
	return true
}
