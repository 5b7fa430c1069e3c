package wire

// SpareHint follows ReportProtocol in the ALPN list of a collector that has
// another link, or is about to. It is never chosen: it lets the aggregator serve
// the collectors that have none first.
const SpareHint = "quorvet-spare"

// PrefaceHint, in the same list, asks that the opening Status too should follow the frames that qualify it: KindResumed and KindCovered.
const PrefaceHint = "quorvet-preface"

// QueueHint, in the same list, asks the aggregator to say if it is overloaded. It does so with the
// bytes below, which come before its first TLS record and cannot begin one.
//
// They are not authenticated. A forged one delays a link, as a dropped packet does, but not for ever.
const QueueHint = "quorvet-queue"

const (
	// Queued says that the aggregator takes reports, and that this handshake waits behind others.
	// Dialling another in its place would only add to the rush.
	Queued byte = 1
	// Full says that the handshake is turned away because too many wait. The collector stays away for longer each time.
	Full byte = 2
)
