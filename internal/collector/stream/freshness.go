package stream

// A Freshness says whether a sample speaks of the present.
type Freshness uint8

// A direct write is always Fresh, since its time alone says whether it is too late.
const (
	Fresh    Freshness = iota
	Stale              // it has only now come, and was held up on its way
	ReadBack           // it is from a part of its stream that the reader has left behind
	Bygone             // it is from before the reader began, and shows only which labels its metric had then
)
