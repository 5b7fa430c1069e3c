package wire

// KindStalled comes each second while the cluster has a leader that can commit nothing, and once more afterwards.
// It has the time of the last commit before that, in Unix milliseconds, as a varint.
const KindStalled Kind = 33
