package join

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
)

// Any one aggregator's key may be stolen, so it takes two to leave a collector worse off: to refuse it for good,
// to take an address from it, or to make it settle for a certificate that is nearly spent.

const (
	// mostAddresses bounds the list that one aggregator can lengthen.
	mostAddresses = 128
	// mostReferrals is how many further addresses the answers can have a collector ask.
	mostReferrals = 5
)

// A reply is one aggregator's Answer, once it is checked.
type reply struct {
	by principal.Identity
	// cert is the text of cert.pem.
	cert    []byte
	expires time.Time
	cluster folder.Cluster
}

// A round is what came of asking the aggregators in turn.
type round struct {
	// granted is nil if none gave a certificate.
	granted *reply
	// refusers has those whose answers were Final.
	refusers         map[principal.Identity]bool
	refusal, failure error
}

// askAround asks each address once at most. known has the aggregators that the collector has known so far.
// If its key has been rejected, it takes a second certificate in any case, since a thief's pins nothing.
func (c Client) askAround(ctx context.Context, applicant *identity.Applicant, addresses []string, known folder.Layout, rejected bool) round {
	r := round{refusers: map[principal.Identity]bool{}}
	for i, given := 0, len(addresses); i < len(addresses); i++ {
		got, err := c.ask(ctx, addresses[i], applicant)
		for _, address := range got.cluster.ReplicaAddresses() { // It may be the last of those that the collector knows.
			if len(addresses) < given+mostReferrals && !slices.Contains(addresses, address) {
				addresses = append(addresses, address)
			}
		}
		switch {
		case errors.Is(err, ErrRefused):
			r.refusal, r.refusers[got.by] = err, true
		case err != nil:
			if ctx.Err() == nil || r.failure == nil {
				r.failure = err
			}
		case r.granted == nil:
			if r.granted = &got; !rejected && got.isHarmless(known) {
				return r
			}
		case got.by != r.granted.by:
			if got.expires.After(r.granted.expires) {
				r.granted.cert = got.cert
			}
			r.granted.alsoList(got.cluster.Aggregators, known)
			return r
		}
	}
	if r.granted != nil {
		r.granted.alsoList(known, known)
	}
	return r
}

// isHarmless reports whether a reply has a fresh certificate, and a list of a sane length with every known address.
func (r *reply) isHarmless(known folder.Layout) bool {
	return time.Until(r.expires) >= renewWithin && len(r.cluster.Aggregators) <= mostAddresses && len(lacking(r.cluster.Aggregators, known)) == 0
}

// alsoList adds members to a reply's. If that makes too many, those that were known before stay.
func (r *reply) alsoList(more, known folder.Layout) {
	all := slices.Concat(r.cluster.Aggregators, lacking(r.cluster.Aggregators, more))
	fresh := lacking(known, all)
	kept := lacking(fresh, all)
	r.cluster.Aggregators = slices.Concat(kept, fresh[:min(len(fresh), max(0, mostAddresses-len(kept)))])
}

// lacking returns the members whose addresses a list lacks.
func lacking(list, members folder.Layout) folder.Layout {
	listed := map[string]bool{}
	for _, m := range list {
		listed[m.Address] = true
	}
	return slices.DeleteFunc(slices.Clone(members), func(m folder.Member) bool { return listed[m.Address] })
}
