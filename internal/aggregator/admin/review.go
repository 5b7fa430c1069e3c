package admin

import (
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
)

// review is how ready the collectors are for the staged epoch.
type review struct {
	// cold lines would be degraded in the committees that they are coming to.
	cold   []uint32
	coming int
	// warming counts the cold lines that move, and only need more samples of a metric that is polled seldom.
	warming int
	// awaited collectors cannot yet take the seats that they are given.
	awaited []uint32
	// endangered lines would lose collectors whose baselines are not in the log.
	endangered []uint32
}

type reviewer struct {
	review
	head          *state.Head
	current, next *placement.Epoch
	heard         map[uint32]Readiness
	polling       []int64 // by current committee, the windows between polls that most of its members reach
}

func reviewStaged(head *state.Head, constraints placement.Constraints, answers []Readiness) review {
	r := reviewer{head: head, current: head.Newest().Epoch, next: head.Next.Epoch, heard: latestWord(answers)}
	maps.DeleteFunc(r.heard, func(id uint32, _ Readiness) bool { return constraints.Excluded[id] })
	for _, committee := range r.current.Committees {
		said := make([]int64, len(committee.Members))
		for seat, id := range committee.Members {
			said[seat] = r.heard[id].Polling
		}
		r.polling = append(r.polling, majorityReaches(said))
	}
	for c, committee := range r.next.Committees {
		if len(committee.Lines) > 0 {
			r.relist(c)
			r.lines(c, committee)
			r.seats(c, committee)
		}
	}
	r.endangered = placement.Endangered(r.current, r.next, constraints)
	return r.review
}

// relist brings what a committee's members have said up to date with the edits since.
func (r *reviewer) relist(c int) {
	for _, id := range r.next.Committees[c].Members {
		if heard := r.heard[id]; heard.Revision != 0 {
			listed, _ := r.next.LinesAt(c, heard.Revision)
			heard.Findings, _ = heard.Findings.Relisted(listed, r.next.Committees[c].Lines) // What cannot be read counts as not ready.
			r.heard[id] = heard
		}
	}
}

// added reports whether a line is newer than the staged move. Nobody has known it for longer than the move's
// collectors, so the move does not wait for it. Otherwise a steady trickle of lines would hold it up for ever.
func (r *reviewer) added(line uint32) bool {
	wasActive, known := r.next.Inventory.ActiveIn(r.next.Move())
	return known && !wasActive(line)
}

// within reports whether the staged epoch has had fewer than so many warm-ups.
func within(head *state.Head, warmUps int64) bool {
	change := head.Next.Change
	return head.Last < change.Ready+(warmUps-1)*change.WarmUp
}

// degraded is how many of a committee's verdicts a line must lack to be degraded.
func degraded(committee placement.Committee) int { return (len(committee.Members) + 2) / 3 }

func (r *reviewer) running(id uint32) bool {
	_, running := r.heard[id]
	return running
}

// dark reports whether a line has been blind for a while. One window says little: its reports may only have been late.
func (r *reviewer) dark(line uint32) bool {
	faults := r.head.Faults
	return faults.Blind(line) && (faults.Kept(line) || faults.Owed(line) == state.RecoveryWindows)
}

// majorityReaches returns the largest value that most of some are at or over. It sorts them.
func majorityReaches(values []int64) int64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// watched returns for how many windows a collector can have been learning the staged epoch's lines.
func (r *reviewer) watched(id uint32) int64 {
	change := r.next.Change
	return min(r.heard[id].Known, r.head.Last-change.Ready+change.WarmUp)
}

// tooSoon reports whether so many windows are too few to learn a committee's lines, at the pace at which they
// are polled now. A new collector cannot say so itself: it may not have heard of their slowest metric yet.
// An operator who shortens the warm-up bounds that wait too.
func (r *reviewer) tooSoon(committee int, watched int64) bool {
	if r.next.Change.WarmUp < DefaultWarmUp && !within(r.head, learningPatience) {
		return false
	}
	return r.polling[committee] > 1 && watched < learningPolls*r.polling[committee]
}

// unready returns the positions of which a collector has no samples, and those that it is still learning.
func (r *reviewer) unready(id uint32, lines int) (unfed, learning []uint32) {
	heard, running := r.heard[id]
	var report fdr.Report
	if running && (!heard.Rehearses || heard.Findings.Decode(&report, lines) == nil) {
		if !within(r.head, learningPatience) {
			return report.NoData, nil
		}
		return report.NoData, report.Lines
	}
	unfed = make([]uint32, lines)
	for position := range unfed {
		unfed[position] = uint32(position)
	}
	return unfed, nil
}

// lines notes which of those that come to a committee are cold.
func (r *reviewer) lines(c int, committee placement.Committee) {
	unfed, learning, absent := make([]int, len(committee.Lines)), make([]int, len(committee.Lines)), 0
	var watched []int64
	for _, id := range committee.Members {
		if watched = append(watched, r.watched(id)); !r.running(id) {
			absent++
		}
		lacks, learns := r.unready(id, len(committee.Lines))
		if !r.next.Collectors[id].Covers(committee.Region) { // No wait would teach it lines that it cannot reach.
			lacks, learns = slices.Concat(lacks, learns), nil
		}
		for _, position := range lacks {
			unfed[position]++
		}
		for _, position := range learns {
			learning[position]++
		}
	}
	mostWatched := majorityReaches(watched)
	for position, line := range committee.Lines {
		was, _, moves := r.current.Position(line)
		if moves && (was == c || r.next.Committees[was].Evacuated) || r.added(line) {
			continue
		}
		if moves && r.tooSoon(was, mostWatched) {
			learning[position] = len(committee.Members)
		}
		if r.coming++; r.dark(line) { // It has no samples to warm up on, so it only needs its collectors running.
			unfed[position], learning[position] = absent, 0
		}
		if unfed[position]+learning[position] < degraded(committee) {
			continue
		}
		if r.cold = append(r.cold, line); moves && unfed[position] < degraded(committee) {
			r.warming++
		}
	}
}

// fedMembers counts, for each line, the members that stay and say that they can judge it. It may be blind only because their reports are late.
func (r *reviewer) fedMembers(committee placement.Committee) []int {
	fed := make([]int, len(committee.Lines))
	for seat, id := range committee.Members {
		if committee.Newcomers>>seat&1 == 1 || !r.heard[id].Rehearses {
			continue
		}
		for position := range fed {
			fed[position]++
		}
		unfed, _ := r.unready(id, len(fed))
		for _, position := range unfed {
			fed[position]--
		}
	}
	return fed
}

// seats notes the unready newcomers that would make a committee worse: one from
// outside the table that displaces a working member, or any who would leave it degraded.
// A member is unready if it cannot judge a tenth of the lines that the committee can now.
func (r *reviewer) seats(c int, committee placement.Committee) {
	if committee.Newcomers == 0 || c >= len(r.current.Committees) {
		return
	}
	before := r.current.Committees[c].Members
	judged := make([]bool, len(committee.Lines))
	total, fed := 0, r.fedMembers(committee)
	for position, line := range committee.Lines {
		if was, _, had := r.current.Position(line); had && was == c && !r.added(line) && (!r.dark(line) || 2*fed[position] > len(committee.Members)) {
			judged[position] = true
			total++
		}
	}
	many := func(positions []uint32) bool {
		return 10*len(slices.DeleteFunc(positions, func(position uint32) bool { return !judged[position] })) > total
	}
	var unready []int
	lost := 0
	for seat, id := range committee.Members {
		unfed, learning := r.unready(id, len(committee.Lines))
		switch newcomer := committee.Newcomers>>seat&1 == 1; {
		case !r.next.Collectors[id].Covers(committee.Region): // It only follows another that did not reach the lines, until a later step.
		case newcomer && (!r.running(id) || many(slices.Concat(unfed, learning)) || r.tooSoon(c, r.watched(id))):
			unready = append(unready, seat)
			lost++
		case !newcomer && (!r.running(id) || many(learning)): // One from an earlier step may still be learning.
			lost++
		}
	}
	for _, seat := range unready {
		id := committee.Members[seat]
		displaces := seat >= len(before) || r.running(before[seat]) // A seat that is added raises what an alert needs.
		if _, _, seated := r.current.Seat(id); displaces && (!seated || lost >= degraded(committee) || r.running(id) && r.tooSoon(c, r.watched(id))) {
			r.awaited = append(r.awaited, id)
		}
	}
}

// mustWait reports whether the staged epoch would do better later. Lines that
// stay cold are given up on in the end, but a seat is never handed to a
// collector that is not ready, nor taken from one that a fault needs, unless
// a committee is being evacuated.
func (r review) mustWait(head *state.Head) bool {
	evacuating := false
	for c, committee := range head.Current.Committees {
		evacuating = evacuating || head.Evacuating(c) && len(committee.Lines) > 0
	}
	patient := within(head, Patience)
	return (patient || !evacuating) && (len(r.awaited)+len(r.endangered) > 0 || 50*r.warming > r.coming) || patient && 50*len(r.cold) > r.coming
}
