package identity

import (
	"bytes"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/support/must"
)

func FuzzOnlyThePassesOfThisClusterCount(f *testing.F) {
	own, other := must.Get(NewAuthority("own")), must.Get(NewAuthority("other"))
	node := func(a *Authority, role principal.Role, name string) *Credentials {
		pair := must.Get(a.Issue(principal.Identity{Role: role, Name: name}, time.Hour))
		pair.Key = bytes.ReplaceAll(pair.Key, []byte("\n"), []byte("\r\n"))
		return must.Get(New(pair, a.Cert))
	}
	aggregator, valid := node(own, principal.Aggregator, "0"), node(own, principal.Collector, "a").ClientTLS("p").NextProtos[1]
	if offered := aggregator.ClientTLS("p").NextProtos; len(offered) != 1 {
		f.Errorf("an aggregator offers %v", offered)
	}
	keyless := node(own, principal.Aggregator, "1")
	keyless.pass = ""
	for _, pass := range []string{valid, valid[:len(valid)-1], passPrefix, passPrefix + "a." + passMAC("", "a"), node(other, principal.Collector, "a").ClientTLS("p").NextProtos[1]} {
		f.Add(pass)
	}
	f.Fuzz(func(t *testing.T, pass string) {
		offered := []string{"p", pass}
		if holder := aggregator.PassHolder(offered); (holder != "") != (pass == valid) || keyless.PassHolder(offered) != "" {
			t.Errorf("%q has the holder %q, and %q without a key", pass, holder, keyless.PassHolder(offered))
		}
	})
}
