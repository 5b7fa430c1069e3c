package wire

import "time"

// KindStalled comes each second while the cluster has a leader that can commit nothing, and once more afterwards.
// It has the time of the last commit before that, in Unix milliseconds, as a varint.
const KindStalled Kind = 33

// LongStall is how old the last commit must be for a stall to count as an outage, on aggregators and collectors alike.
// A stranger's answers then pass no line that has been dead for 30 s.
const LongStall = 20 * time.Second
