package probe

import "math"

// A member has too few probes of a limited modem to be sure of partial loss soon. Until its escorts prove the loss, it only
// withholds its verdict, and a line is blind only once a majority withhold theirs. So each needs only its part of the evidence.
const (
	// blindEvidence is the logarithm of the odds that a majority must have between them, for a line that loses lossyShare.
	blindEvidence = 16
	lossyShare    = 0.2
	// A member keeps at most spareEvidence beyond its part, which about 27 answers use up.
	// A first loss is mostly chance, so it gets only firstSpare, which one probe and its escorts use up.
	// Proven loss gets provenSpare, since one member in a lucky streak would pass the line beside liars who hide it.
	spareEvidence, firstSpare, provenSpare = 6, 1, 9
	// A silence of fewer than outageLosses is partial loss.
	outageLosses = 3
	// shareMemory is about how many probes make up a line's recent share of losses.
	shareMemory = 16
)

// A record sums up some of a line's probes.
type record struct {
	share    float64 // of them, those lost
	evidence float64 // of partial loss
}

// recent is what a member remembers of a line's partial loss. Outages are left out, or each would excuse the next.
// An outage is a silence that ends in two answers in a row.
// A modem whose answers are being used up seldom gives two.
type recent struct {
	record
	before  record  // when the latest silence began
	checked float64 // the greatest share that a check has lost since then, before its answer
	outage  *record // when a silence began that is one if two answers follow, or nil
	proven  bool    // escorts have shown that the line itself loses pings, since the evidence was last used up
	lossy   bool    // at the latest answer, the member had its part of the evidence
}

// begin takes the start of a silence.
func (r *recent) begin() { r.before, r.checked = r.record, 0 }

// lately returns the share of losses that the latest silence is weighed against.
func (r *recent) lately() float64 { return max(r.before.share, r.checked) }

// excuse drops the evidence, since the committee's own pings may have caused the loss.
func (r *recent) excuse() { r.evidence, r.before.evidence, r.lossy = 0, 0, false }

// lose takes a lost probe, which a healthy line would have lost with some chance.
func (r *recent) lose(chance float64, inRow, seats int) {
	if before := r.before; inRow >= outageLosses {
		r.outage = &before
	} else if inRow > 1 { // One may be chance, which a tip has all members meet.
		r.outage = nil
	}
	r.share += (1 - r.share) / shareMemory
	r.weighLoss(chance, seats)
}

// weighLoss adds the evidence of a lost ping.
func (r *recent) weighLoss(chance float64, seats int) {
	spare := float64(spareEvidence)
	if r.evidence == 0 {
		spare, r.proven = firstSpare, false
	} else if r.proven {
		spare = provenSpare
	}
	r.evidence = min(r.evidence+math.Log(1-lossyShare+lossyShare/chance), partOfEvidence(seats)+spare)
}

// answer takes an answered probe. Again says that the one before it was answered too.
func (r *recent) answer(again bool, seats int) {
	if r.outage != nil && again {
		r.record, r.outage = *r.outage, nil
	}
	r.share -= r.share / shareMemory
	r.weighAnswer(seats)
}

// weighAnswer takes away that of an answered one.
func (r *recent) weighAnswer(seats int) {
	if r.evidence = max(r.evidence+math.Log(1-lossyShare), 0); r.outage == nil {
		r.lossy = r.evidence > partOfEvidence(seats)
	}
}

func partOfEvidence(seats int) float64 { return blindEvidence / float64(seats/2+1) }
