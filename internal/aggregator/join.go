package aggregator

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/relaying"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/relays"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/pki/join"
)

// Any aggregator certifies a key that is pinned, so a renewal costs the log nothing. A replica also pins new keys: see pins.go.

// maxJoinRequest has room for two certificates.
const maxJoinRequest = 8 << 10

// An application is a request for a certificate whose signatures are good.
type application struct {
	identity.Claim
	// issuer is the certificate of the aggregator that has certified it before, or nil.
	issuer *x509.Certificate
}

// serveJoin answers one request of join.Protocol. To the listener its caller has proved nothing, so the tightest limits apply.
func (s *node) serveJoin(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, join.Timeout)
	defer cancel()
	_ = conn.SetDeadline(time.Now().Add(join.Timeout))
	var request identity.Request
	if json.NewDecoder(io.LimitReader(conn, maxJoinRequest)).Decode(&request) != nil {
		return
	}
	answer, err := s.certify(ctx, request, conn.(*tls.Conn).ConnectionState())
	if err != nil {
		_, final := errors.AsType[state.Refusal](err)
		answer = join.Answer{Error: err.Error(), Final: final, Cluster: answer.Cluster}
	}
	_ = json.NewEncoder(conn).Encode(answer) // The collector asks again.
}

func (s *node) certify(ctx context.Context, request identity.Request, on tls.ConnectionState) (answer join.Answer, err error) {
	var a application
	if a.Claim, a.issuer, err = s.Folder.Credentials.VerifyRequest(request, on); err != nil {
		return answer, state.Refusal(err.Error())
	}
	// A join always takes the long way, since an earlier attempt may have ended before most voters had saved its pin.
	if a.issuer == nil || s.pinned(a.Collector) != a.Pin() || s.judge(a) != nil {
		if s.pin == nil {
			return answer, errors.New("this aggregator is a merger, and pins no keys")
		}
		if err := s.pin(ctx, a); err != nil {
			return join.Answer{Cluster: folder.Cluster{Aggregators: s.clusterFor("").Aggregators.Replicas()}}, err // They can confirm a refusal.
		}
	}
	if id, listed := s.store.Head().Current.CollectorID(a.Collector); listed && a.issuer != nil { // Its open links still show the old certificate.
		s.ingest.Census.Presented(id, s.Now(), s.Now(), s.Now().Add(identity.JoinedValidity))
	}
	answer.Cluster = s.clusterFor(a.Collector)
	answer.Chain, err = s.Folder.Credentials.Certify(a.Claim, s.Now())
	return answer, err
}

// judge returns why an application gets no certificate. That is sure only after a barrier.
func (s *node) judge(a application) error {
	const again = "make another with `quorvet admin join-token`"
	relay, isRelay := relays.HeldBy(a.Collector)
	enrolled := s.store.Head().ListsRelay(a.Collector)
	for active := range s.store.Head().Epochs {
		_, listed := active.CollectorID(a.Collector)
		enrolled = enrolled || listed
	}
	pin, expires, restored := s.pinned(a.Collector), time.UnixMicro(a.Expires), s.restoredAt()
	switch {
	case s.isRevoked(principal.Identity{Role: principal.Collector, Name: a.Collector}):
		return state.Refusal(fmt.Sprintf("collector %q is revoked", a.Collector))
	case !enrolled && isRelay:
		return relaying.NotListed(relay)
	case !enrolled:
		return state.Refusal(fmt.Sprintf("there is no collector %q: check the name, or enrol it first", a.Collector))
	case pin == a.Pin():
		return nil
	case pin.Serial == a.Serial:
		return state.Refusal("the join token has been used: " + again)
	case pin.Serial > a.Serial:
		return state.Refusal(fmt.Sprintf("collector %q has since joined with a later token: to move it here, %s", a.Collector, again))
	case s.wasAdmitted(a):
		return nil
	case !s.Now().Before(expires):
		return state.Refusal(fmt.Sprintf("the join token expired at %s: %s", expires.UTC().Format(time.RFC3339), again))
	case time.UnixMicro(a.Serial).Before(restored):
		return state.Refusal(fmt.Sprintf("the join token was made before the cluster was restored at %s, so it may have been used: %s", restored.UTC().Format(time.RFC3339), again))
	}
	return nil
}

// restoredAt is lastRestore, but no later than the cluster resumed. A fast clock on the restoring machine must not end new tokens.
func (s *node) restoredAt() time.Time {
	head := s.store.Head()
	restored, resumed := lastRestore(head), head.Oldest
	if len(head.Lost) > 0 {
		resumed = head.Lost[len(head.Lost)-1].Through
	}
	if head.Current == nil || head.Restored || restored.Before(head.Schedule.End(resumed)) {
		return restored
	}
	return head.Schedule.End(resumed)
}

// wasAdmitted reports whether an application has a pin that the cluster has lost. An aggregator whose key still counts must
// have certified it. That key may be stolen, so a restore must also have lost some of the time in which the token could be used.
func (s *node) wasAdmitted(a application) bool {
	if a.issuer == nil {
		return false
	}
	by, _ := identity.Peer(tls.ConnectionState{PeerCertificates: []*x509.Certificate{a.issuer}})
	return !s.isRevoked(by) && !s.isEnded(by, identity.Issued(a.issuer)) && s.restoreLostPartOf(a.Grant)
}

// restoreLostPartOf reports whether a token was valid at some time between a backup and its restore.
func (s *node) restoreLostPartOf(token identity.Grant) bool {
	head, made, expires := s.store.Head(), time.UnixMicro(token.Serial), time.UnixMicro(token.Expires)
	if made.After(expires) { // Serials stay ahead once the operator's clock has been.
		made = time.Time{}
	}
	overlaps := func(from, to time.Time) bool {
		slack := 2*head.Schedule.Window + head.Schedule.Lag
		return made.Before(to.Add(slack)) && expires.After(from.Add(-slack))
	}
	restored := s.restoredAt() // A restore within a window of its backup loses none.
	return !restored.IsZero() && overlaps(restored, restored) || slices.ContainsFunc(head.Lost, func(lost state.Span) bool {
		return overlaps(head.Schedule.End(lost.From), head.Schedule.End(lost.Through))
	})
}

// clusterFor returns a collector's cluster.json.
func (s *node) clusterFor(collector string) folder.Cluster {
	head := s.store.Head()
	cluster := folder.Cluster{ID: s.Folder.ID, Schedule: head.Schedule}
	for _, a := range head.Aggregators {
		cluster.Aggregators = append(cluster.Aggregators, folder.Member{Index: int(a.ID) - 1, Address: a.Address, Voter: !a.NonVoter, Merger: a.Merger, Site: head.Sites[a.ID]})
	}
	if id, listed := head.Current.CollectorID(collector); listed {
		if committee, _, seated := head.Current.Seat(id); seated {
			cluster.First = head.Address(head.Owners(committee)[0])
		}
	}
	return cluster
}
