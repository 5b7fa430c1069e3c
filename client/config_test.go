package client_test

import (
	"context"
	"encoding/json"
	"net"
	"reflect"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestATokenOrAddressIsTrimmedOrElseRefusedAtOnce(t *testing.T) {
	c := apitest.New(t, apitest.Options{Replicas: 1})
	c.Decide(nil, nil)
	ca, address, token := must.Get(folder.LoadClient(c.Dir, principal.Reader)).CA, c.Replicas[0].Address, c.Token(principal.Reader)
	reader := must.Get(client.New(client.Config{Addresses: []string{" " + address}, CA: ca, Token: token + "\r\n"}))
	defer reader.Close()
	if _, err := reader.Latest(t.Context()); err != nil {
		t.Error(err)
	}
	for address, token := range map[string]string{address: token + "\n" + token, "https://a": token, "a:7400/": token, "a b:7400": token} {
		if _, err := client.New(client.Config{Addresses: []string{address}, CA: ca, Token: token}); err == nil {
			t.Errorf("%q with a token of %d bytes was taken", address, len(token))
		}
	}
}

func TestAnAddressWithSpacesIsAskedAboutRemovalsToo(t *testing.T) {
	c := apitest.New(t, apitest.Options{Replicas: 1})
	asked := make(chan struct{})
	reader := must.Get(client.New(client.Config{
		Addresses: []string{c.Replicas[0].Address, " other.test:7400"}, CA: must.Get(folder.LoadClient(c.Dir, principal.Reader)).CA, Token: c.Token(principal.Reader),
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == c.Replicas[0].Address {
				return new(net.Dialer).DialContext(ctx, network, address)
			}
			close(asked)
			return nil, net.ErrClosed
		},
	}))
	defer reader.Close()
	must.Get(reader.Pin(c.Replicas[0].Address).Me(t.Context()))
	select {
	case <-asked:
	case <-time.After(20 * time.Second):
		t.Error("the token was sent, and the other address was never asked")
	}
}

func TestASetThatWasSavedAsJSONReadsBack(t *testing.T) {
	c := apitest.New(t, apitest.Options{Replicas: 1})
	set, back := must.Get(c.Client(principal.Reader).Set(t.Context(), c.Decide([]uint32{3, 7}, nil), 0)), new(client.Set)
	must.Do(json.Unmarshal(must.Get(json.MarshalIndent(set, "", " ")), back))
	if !reflect.DeepEqual(set, back) {
		t.Errorf("%+v came back as %+v", set, back)
	}
}
