package identity

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/support/must"
)

// applying returns a new token, and the applicant and key that a collector makes for it.
func applying(ca *Authority, name string, serial int64) (*JoinToken, *Applicant, []byte) {
	token := must.Get(ParseJoinToken(must.Get(ca.JoinToken(name, serial, time.Now().Add(day), []string{"a:1"}, Timing{}))))
	key := must.Get(token.NewKey())
	return token, must.Get(token.Applicant(key)), key
}

// The thief has an aggregator's key, has seen a claim in flight, and can write any pin to the log.
func TestAStolenAggregatorCannotPassAsACollector(t *testing.T) {
	ca := must.Get(NewAuthority("c"))
	thief, honest := node(ca, ca, principal.Identity{Role: principal.Aggregator, Name: "0"}, day).certificate(), node(ca, ca, principal.Identity{Role: principal.Aggregator, Name: "1"}, day)
	token, applicant, ownersKey := applying(ca, "edge", 1)
	if bytes.Contains(applicant.request.Claim, token.encoded.Seed) {
		t.Fatal("the request gives the token away")
	}
	seen := must.Get(verifyClaim(applicant.request.Claim, honest.root))
	key, thiefsKey, _ := newPrivateKey()
	var edited encodedClaim
	fromDER(seen.der, &edited)
	edited.Key = must.Get(x509.MarshalPKIXPublicKey(key.Public()))
	_, foreign, foreignKey := applying(must.Get(NewAuthority("c")), "edge", 2)
	edge := principal.Identity{Role: principal.Collector, Name: "edge"}
	for name, forged := range map[string]struct {
		id     principal.Identity
		claim  Claim
		key    []byte
		signer *tls.Certificate
	}{
		"":                            {edge, seen, ownersKey, thief},
		"the claim with its own key":  {edge, Claim{key: key.Public(), der: seen.der}, thiefsKey, thief},
		"its own key in the claim":    {edge, Claim{key: key.Public(), der: must.Get(asn1.Marshal(edited))}, thiefsKey, thief},
		"no claim":                    {edge, Claim{key: key.Public()}, thiefsKey, thief},
		"a token of its own making":   {edge, Claim{key: foreign.key.Public(), der: foreign.request.Claim}, foreignKey, thief},
		"one collector as another":    {principal.Identity{Role: principal.Collector, Name: "other"}, seen, ownersKey, thief},
		"a collector as aggregator":   {principal.Identity{Role: principal.Aggregator, Name: "edge"}, seen, ownersKey, thief},
		"a collector gives the dates": {edge, seen, ownersKey, node(ca, ca, principal.Identity{Role: principal.Collector, Name: "other"}, day).certificate()},
	} {
		template := nodeTemplate(honest.root, forged.id)
		template.NotAfter, template.URIs = time.Now().Add(day), must.Get(x509.ParseCertificate(must.Get(honest.Certify(forged.claim, time.Now()))[0])).URIs
		leaf := must.Get(x509.CreateCertificate(rand.Reader, template, forged.signer.Leaf, forged.claim.key, forged.signer.PrivateKey))
		shown := must.Get(New(KeyPair{append(certificatePEM(leaf), certificatePEM(forged.signer.Leaf.Raw)...), forged.key}, ca.Cert))
		honest.Pinned = func(string) principal.Pin { return PinOf(shown.Leaf()) }
		if _, err := handshake(t, honest.ServerTLS("p"), shown.ClientTLS("p")); (err == nil) != (name == "") {
			t.Errorf("the handshake with %q gave %v", name, err)
		}
	}
}

func TestARequestIsGoodOnOneConnection(t *testing.T) {
	ca := must.Get(NewAuthority("c"))
	aggregator := node(ca, ca, principal.Identity{Role: principal.Aggregator, Name: "0"}, day)
	_, applicant, _ := applying(ca, "edge", 1)
	connect := func() tls.ConnectionState {
		return must.Get(handshake(t, aggregator.ServerTLS("p"), applicant.ClientTLS("p")))
	}
	first := connect()
	request := must.Get(applicant.Request(first))
	if claim, issuer, err := aggregator.VerifyRequest(request, first); err != nil || issuer != nil || claim.Collector != "edge" {
		t.Errorf("the request gave %q, %v, %v", claim.Collector, issuer, err)
	}
	if _, _, err := aggregator.VerifyRequest(request, connect()); err == nil {
		t.Error("it was good on another connection too")
	}
}

func TestAJoinTokenTrustsOnlyThePresentAggregatorsOfItsCluster(t *testing.T) {
	ca, other := must.Get(NewAuthority("c")), must.Get(NewAuthority("c"))
	ca.Cert = NewDistrust([]int{1}, nil).AddTo(ca.Cert)
	_, applicant, _ := applying(ca, "edge", 1)
	for name, server := range map[string]*Credentials{
		"a removed aggregator": node(ca, ca, principal.Identity{Role: principal.Aggregator, Name: "1"}, day),
		"another cluster":      node(other, other, principal.Identity{Role: principal.Aggregator, Name: "0"}, day),
		"a collector":          node(ca, ca, principal.Identity{Role: principal.Collector, Name: "0"}, day),
	} {
		if _, err := handshake(t, server.ServerTLS("p"), applicant.ClientTLS("p")); err == nil {
			t.Errorf("it trusts %s", name)
		}
	}
}

func FuzzJoinTokensAndClaims(f *testing.F) {
	ca := must.Get(NewAuthority("c"))
	token, applicant, _ := applying(ca, "edge", 1)
	want := must.Get(verifyClaim(applicant.request.Claim, ca.parsed.Leaf))
	f.Add(must.Get(asn1.Marshal(token.encoded)))
	f.Add(applicant.request.Claim)
	f.Fuzz(func(t *testing.T, der []byte) {
		if token, err := ParseJoinToken(joinTokenPrefix + tokenEncoding.EncodeToString(der)); err == nil {
			must.Get(token.Applicant(must.Get(token.NewKey())))
		}
		if claim, err := verifyClaim(der, ca.parsed.Leaf); err == nil && (claim.pin != want.pin || claim.Collector != want.Collector) {
			t.Errorf("a claim that nobody signed passed: %+v", claim)
		}
	})
}
