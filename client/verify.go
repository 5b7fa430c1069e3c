package client

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
)

// maxDifferences ends a verification: after one difference, every later window differs too.
const maxDifferences = 20

// VerifyOptions says how much to check. The zero value checks everything.
type VerifyOptions struct {
	// Contents, if positive, is how many of the latest windows have their digest
	// recomputed from their alerts and blind lines. For the older ones, only the
	// links and the summaries are checked, which is far quicker.
	Contents int64
	// Last, if positive, leaves out all but so many of the latest windows.
	Last int64
}

// Verification is the outcome of Verify.
type Verification struct {
	From    int64 `json:"from"`
	Through int64 `json:"through"`
	// Windows counts those compared, and Recomputed those whose contents were checked too.
	Windows    int64 `json:"windows"`
	Recomputed int64 `json:"recomputed"`
	// LateLists counts the final late lists compared. Only windows with undecided lines have one stored.
	LateLists int64 `json:"late_lists"`
	// LateThrough and AddendaThrough are the last windows whose late lists and addenda were compared on every replica.
	// The next one's is still open, and nothing after it was checked.
	LateThrough    int64 `json:"late_through"`
	AddendaThrough int64 `json:"addenda_through"`

	Replicas []ReplicaCheck `json:"replicas"`
	Problems []ChainProblem `json:"problems"`
	// NotMembers are addresses that were asked, where nothing serves and the cluster has no member.
	NotMembers []string `json:"not_members,omitempty"`
}

// ReplicaCheck says how far one replica's chain was walked.
type ReplicaCheck struct {
	Address string `json:"address"`
	Windows int64  `json:"windows"`
	// Through is the last window walked, and Digest the last record's.
	Through int64  `json:"through"`
	Digest  string `json:"digest"`
	// Error says why the walk did not reach the replica's last window.
	Error string `json:"error,omitempty"`

	last int64
	// index is that of the aggregator that answered, or -1.
	index int
}

// Err is nil if every replica was walked to its end, and no problem was found.
func (v *Verification) Err() error {
	if len(v.Problems) > 0 {
		p := v.Problems[0]
		return fmt.Errorf("window %d on %s: %s", p.Window, strings.Join(p.Replicas, ", "), p.Problem)
	}
	for _, r := range v.Replicas {
		if r.Error != "" {
			return fmt.Errorf("replica %s was not verified", r.Address)
		}
	}
	return nil
}

// Verify walks the chain on every replica, also those that the client was not
// told of, and compares them. The replicas do the reading, so millions of
// windows cost few requests. One that is behind is compared as far as it goes,
// and fails if that is no window at all.
func (c *Client) Verify(ctx context.Context, options VerifyOptions) (*Verification, error) {
	v := &verifier{client: c, Verification: Verification{Problems: []ChainProblem{}}}
	if err := v.survey(ctx); err != nil {
		return nil, err
	}
	if options.Last > 0 {
		v.From = max(v.From, min(v.Through-options.Last+1, v.leastLast()))
	}
	deepFrom := v.From
	if options.Contents > 0 {
		deepFrom = v.Through - options.Contents + 1
	}
	v.compare(ctx, deepFrom)
	v.LateLists, v.LateThrough = v.compareLate(ctx, lateChain, deepFrom)
	if len(v.Problems) == 0 { // A wrong list would be reported twice.
		_, v.AddendaThrough = v.compareLate(ctx, addendumChain, math.MaxInt64)
	}
	v.failUnchecked(ctx)
	return &v.Verification, ctx.Err()
}

// A chain is what a walk goes over.
type chain int

const (
	recordChain chain = iota
	lateChain
	addendumChain
)

type verifier struct {
	Verification
	client   *Client
	chain    chain
	diverged bool
}

// leastLast returns the last window of the replica that is furthest behind.
func (v *verifier) leastLast() int64 {
	least := v.Through
	for _, r := range v.Replicas {
		if r.Error == "" && r.last != 0 {
			least = min(least, r.last)
		}
	}
	return least
}

// failUnchecked fails each replica of which nothing was compared, unless the cluster has no window yet and the replica serves.
func (v *verifier) failUnchecked(ctx context.Context) {
	for i := range v.Replicas {
		switch r := &v.Replicas[i]; {
		case r.Error != "" || r.Windows > 0 || len(v.Problems) > 0:
		case v.Through != 0:
			r.Error = "it holds none of the windows that were compared"
		default:
			if _, err := v.client.walk(ctx, r.Address, 0, 0, false, recordChain); err != nil {
				r.Error = err.Error()
			}
		}
	}
}

// compare walks one chain, and checks its contents from a window on.
func (v *verifier) compare(ctx context.Context, deepFrom int64) {
	for next := v.From; next <= v.Through && len(v.Problems) < maxDifferences && !v.diverged; {
		if next < deepFrom {
			next = v.step(ctx, next, deepFrom-1, false)
		} else {
			next = v.step(ctx, next, v.Through, true)
		}
	}
}

// compareLate does the same for the late lists or their addenda, each replica's as far as they are final. It returns how many there were,
// and the last window that is final on all.
func (v *verifier) compareLate(ctx context.Context, of chain, deepFrom int64) (lists, through int64) {
	late := &verifier{client: v.client, chain: of, Verification: Verification{From: v.From, Through: v.Through, Problems: v.Problems}}
	for _, r := range v.Replicas {
		late.Replicas = append(late.Replicas, ReplicaCheck{Address: r.Address, Error: r.Error, last: r.last})
	}
	through = v.Through
	for _, w := range late.walkAll(ctx, 0, 0, false) {
		if w.Final < w.replica.last { // One that is only behind is compared as far as it goes, as for the records.
			through = min(through, w.Final)
		}
		w.replica.last = w.Final
	}
	late.compare(ctx, deepFrom)
	v.Problems = late.Problems
	for i, r := range late.Replicas {
		v.Replicas[i].Error = r.Error
	}
	return late.Windows, through
}

// survey learns which replicas there are, and which windows each holds.
func (v *verifier) survey(ctx context.Context) error {
	statuses, err := v.enrol(ctx, v.client.Addresses())
	if len(statuses) == 0 {
		return err
	}
	answered := func(member AggregatorStatus) bool {
		return member.Merger || slices.ContainsFunc(statuses, func(s Status) bool { return s.Self == member.Index }) // A merger has nothing to check.
	}
	for i := 0; i < len(statuses); i++ { // Each status may name members that those before it did not.
		var unasked []string
		for _, member := range statuses[i].Aggregators {
			if !answered(member) && v.replica(member.Address) == nil {
				unasked = append(unasked, member.Address)
			}
		}
		more, _ := v.enrol(ctx, unasked) // Each failure is in its ReplicaCheck.
		statuses = append(statuses, more...)
	}
	for _, status := range statuses {
		for _, member := range status.Aggregators {
			if r := v.replica(member.Address); !answered(member) && r.Error == "" {
				r.Error = fmt.Sprintf("another aggregator answers at the address of aggregator %d", member.Index)
			}
		}
	}
	v.dropNonMembers(statuses)
	return nil
}

// dropNonMembers passes over addresses that are out of date, such as that of an aggregator which a restore left out.
// Every member is still checked, and so is whatever serves.
func (v *verifier) dropNonMembers(statuses []Status) {
	var members []AggregatorStatus
	for _, status := range statuses {
		if self, _ := status.Aggregator(status.Self); self.Serving {
			members = append(members, status.Aggregators...)
		}
	}
	v.Replicas = slices.DeleteFunc(v.Replicas, func(r ReplicaCheck) bool {
		isIt := func(m AggregatorStatus) bool { return !m.Merger && (m.Address == r.Address || m.Index == r.index) }
		if r.Error == "" || members == nil || slices.ContainsFunc(members, isIt) {
			return false
		}
		v.NotMembers = append(v.NotMembers, r.Address)
		return true
	})
}

func (v *verifier) replica(address string) *ReplicaCheck {
	if i := slices.IndexFunc(v.Replicas, func(r ReplicaCheck) bool { return r.Address == address }); i >= 0 {
		return &v.Replicas[i]
	}
	return nil
}

// enrol adds replicas to the check, and returns the statuses of those that answer and one failure.
func (v *verifier) enrol(ctx context.Context, addresses []string) (answered []Status, failure error) {
	statuses, errs := make([]Status, len(addresses)), make([]error, len(addresses))
	var asking sync.WaitGroup
	for i, address := range addresses {
		asking.Go(func() { statuses[i], errs[i] = v.client.Pin(address).Status(ctx) })
	}
	asking.Wait()
	for i, status := range statuses {
		r := ReplicaCheck{Address: addresses[i], last: status.LastWindow, index: status.Self}
		switch self, _ := status.Aggregator(status.Self); {
		case errs[i] != nil:
			r.Error, r.index, failure = errs[i].Error(), -1, errs[i]
		case !self.Serving:
			r.Error = "it is recovering"
		case status.LastWindow != 0:
			v.From, v.Through = max(v.From, status.FirstWindow), max(v.Through, status.LastWindow)
		}
		if v.Replicas = append(v.Replicas, r); errs[i] == nil {
			answered = append(answered, status)
		}
	}
	return answered, failure
}

// walked is one replica's answer for a span.
type walked struct {
	ChainSpan
	replica *ReplicaCheck
}

// walkAll asks every replica that reaches the span, and drops those that fail.
func (v *verifier) walkAll(ctx context.Context, from, through int64, contents bool) []walked {
	var spans []walked
	for i := range v.Replicas {
		if r := &v.Replicas[i]; r.Error == "" && r.last >= from && r.last != 0 {
			spans, through = append(spans, walked{replica: r}), min(through, r.last)
		}
	}
	var asking sync.WaitGroup
	for i := range spans {
		asking.Go(func() {
			w := &spans[i]
			var err error
			if w.ChainSpan, err = v.client.walk(ctx, w.replica.Address, from, through, contents, v.chain); err != nil {
				w.replica.Error = err.Error()
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(spans, func(w walked) bool { return w.replica.Error != "" })
}

// step compares one span, and returns the window to go on from.
func (v *verifier) step(ctx context.Context, from, through int64, contents bool) int64 {
	spans := v.walkAll(ctx, from, through, contents)
	if len(spans) == 0 {
		return math.MaxInt64
	}
	start, end := from, through
	for _, w := range spans {
		start, end = max(start, w.From), min(end, w.Through)
	}
	if slices.ContainsFunc(spans, func(w walked) bool { return w.From != start }) {
		return start // A window has just expired on some replicas.
	}
	for _, w := range spans {
		v.account(w)
	}
	v.Windows += spans[0].Windows
	if contents {
		v.Recomputed += spans[0].Windows
	}
	if len(dissenters(spans)) > 0 {
		v.locate(ctx, start, through, spans)
	}
	return max(start, end+1, from+1)
}

// account takes in one replica's own findings.
func (v *verifier) account(w walked) {
	r := w.replica
	// Late lists may end in any order, so each replica checks their links across spans itself.
	if v.chain == recordChain && w.Windows > 0 && r.Digest != "" && r.Through+1 >= w.From && w.Previous != r.Digest {
		w.Problems = append(w.Problems, ChainProblem{Window: w.From, Problem: v.subject() + " does not follow the digest of the window before"})
	}
	for _, problem := range w.Problems {
		problem.Replicas = []string{r.Address}
		v.Problems = append(v.Problems, problem)
	}
	if w.Windows > 0 {
		r.Windows, r.Through, r.Digest = r.Windows+w.Windows, w.Through, w.Digest
	}
}

// locate bisects a span on which the replicas differ, down to the first such window.
func (v *verifier) locate(ctx context.Context, from, through int64, spans []walked) {
	v.diverged = true
	differing := dissenters(spans)
	for from < through {
		middle := from + (through-from)/2
		half := v.walkAll(ctx, from, middle, false)
		if others := dissenters(half); len(others) > 0 {
			through, differing = middle, others
		} else if len(half) > 0 {
			from = half[0].Through + 1
		} else {
			break
		}
	}
	v.Problems = append(v.Problems, ChainProblem{Window: from, Replicas: differing,
		Problem: fmt.Sprintf("%s differs from that of the other %d replicas; later windows were not all compared", v.subject(), len(spans)-len(differing))})
}

func (v *verifier) subject() string {
	return [...]string{recordChain: "it", lateChain: "its late list", addendumChain: "its addendum"}[v.chain]
}

// dissenters returns the replicas whose fold is not the commonest.
func dissenters(spans []walked) (addresses []string) {
	votes, common := map[string]int{}, ""
	for _, w := range spans {
		if votes[w.Fold]++; votes[w.Fold] > votes[common] {
			common = w.Fold
		}
	}
	for _, w := range spans {
		if w.Fold != common {
			addresses = append(addresses, w.replica.Address)
		}
	}
	return addresses
}
