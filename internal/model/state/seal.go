package state

import (
	"github.com/quorvet/quorvet/internal/model/pooled"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

var noAlerts = wire.AlertList{Packed: wire.AppendAlerts(nil, nil)}

// link fills in all of the annex's link but its digest.
func (r *PackedRecord) link(h *Head) {
	if annex := r.Annex; !annex.Empty() {
		r.Link = wire.AnnexLink{OffLines: len(r.Off), PlaceAlerts: len(r.Places), Follows: h.Annexed, Previous: h.AnnexDigest}
	}
}

func (r *PackedRecord) hash(h *Head) {
	r.Digest = r.Sum(h.Cluster, h.Current.Inventory.Name)
	if annex := r.Annex; !annex.Empty() {
		r.Link.Digest = r.AnnexSum(h.Cluster, h.Current.Inventory.Name, pooled.Namer(h.Current.Inventory))
	}
}

// SealedRecord is AppendRecord with the record's digests, which its proposer has worked out. They cover every listed
// name. Hashing a storm's would hold up all other commands, on every replica.
type SealedRecord struct {
	AppendRecord
	// Previous is the digest that the record follows. Together with the window, it fixes all that the digests cover.
	Previous    wire.Digest `json:"previous"`
	Digest      wire.Digest `json:"digest"`
	AnnexDigest wire.Digest `json:"annex_digest"`
}

// Kind implements Command.
func (*SealedRecord) Kind() Kind { return 2920 }

func (s *SealedRecord) apply(c *change) ([]byte, error) {
	record, err := s.draft(c.head, c.tx)
	if err != nil {
		return nil, err
	}
	if s.Previous != record.Previous {
		return refuse("window %d was sealed in another chain", s.Window)
	}
	record.link(c.head)
	record.Digest, record.Link.Digest = s.Digest, s.AnnexDigest
	return []byte{byte(record.Status)}, c.addToChain(record, c.expireTracked)
}

// sealFrom is how many names a record has when hashing them takes a few milliseconds.
const sealFrom = 1 << 16

// Seal returns the command to propose for a label: a SealedRecord if the pending set is large, and otherwise the label itself.
// It takes as long as hashing the record does.
func (s *Store) Seal(label *AppendRecord) Command {
	head := s.Head()
	if set := head.unlabelled; set == nil || set.AlertLines+set.BlindLines+set.OffLines+set.PlaceAlerts < sealFrom {
		return label
	}
	record, err := view(s, func(r raftlog.Reader) (*PackedRecord, error) { return label.draft(head, r) })
	if err != nil { // Applying the label gives the same refusal, or needs no read here.
		return label
	}
	record.link(head)
	record.hash(head)
	return &SealedRecord{AppendRecord: *label, Previous: record.Previous, Digest: record.Digest, AnnexDigest: record.Link.Digest}
}
