package world

// Hot returns the lines that are faulty, off, or have a large shared error, in
// order. Any other gets under a cut of 1e-3 for one collector in 60 at most, each by
// itself, so a study of alerts alone may leave it out.
func (w *Window) Hot() []uint32 { return w.marked.IDs() }
