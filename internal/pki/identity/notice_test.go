package identity

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestOnlyTwoAggregatorsOrTheRootEndAnothersCertificate(t *testing.T) {
	ca, foreign := must.Get(NewAuthority("test")), must.Get(NewAuthority("test"))
	node := func(a *Authority, role principal.Role, name string) *Credentials {
		return must.Get(New(must.Get(a.Issue(principal.Identity{Role: role, Name: name}, time.Hour)), a.Cert))
	}
	claim, removed := NewDistrust([]int{0, 1}, nil), NewDistrust([]int{3}, nil)
	var notices []string // Only the first four count, and the first two as one.
	for _, signer := range []interface {
		SignNotice(Distrust) (string, error)
	}{
		node(ca, principal.Aggregator, "1"), node(ca, principal.Aggregator, "1"), node(ca, principal.Aggregator, "2"), ca,
		node(ca, principal.Aggregator, "3"), node(ca, principal.Collector, "4"), node(foreign, principal.Aggregator, "5"), foreign,
	} {
		notices = append(notices, must.Get(signer.SignNotice(claim)))
	}
	collector, random := node(ca, principal.Collector, "edge"), rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var proof []string
		signed := map[int]bool{}
		for range random.IntN(mostNotices + 1) {
			at := random.IntN(len(notices))
			proof, signed[at] = append(proof, notices[at]), true
		}
		collector.AlsoDistrust(removed, "test")
		collector.Hear(claim.With(removed), strings.Join(proof, " "))
		want, told := signed[3] || signed[2] && (signed[0] || signed[1]), collector.Told()
		if (told[0] == never) != want || (told[1] == never) != want || !told.Covers(removed) {
			t.Fatalf("the signers %v had it distrust %v", signed, told)
		}
	}
}

// A collector cannot tell how many voters there are, so it cannot ask for most of them.
func TestKnownIssueTwoStolenAggregatorsTurnACollectorAgainstTheRest(t *testing.T) {
	ca, lie := must.Get(NewAuthority("test")), NewDistrust([]int{0, 1, 2}, nil)
	node := func(role principal.Role, name string) *Credentials {
		return must.Get(New(must.Get(ca.Issue(principal.Identity{Role: role, Name: name}, time.Hour)), ca.Cert))
	}
	collector := node(principal.Collector, "edge")
	collector.Hear(lie, must.Get(node(principal.Aggregator, "3").SignNotice(lie))+" "+must.Get(node(principal.Aggregator, "4").SignNotice(lie)))
	err := collector.CheckDistrust(node(principal.Aggregator, "0").Leaf())
	knownbug.Shows(t, err != nil, "a true aggregator gave the error %v", err)
}
