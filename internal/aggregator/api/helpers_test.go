package api_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"iter"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/must"
)

func all[T any](t *testing.T, items iter.Seq2[T, error]) (list []T) {
	t.Helper()
	for item, err := range items {
		list = append(list, must.Get(item, err))
	}
	return list
}

func same[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s:\n got %+v\nwant %+v", what, got, want)
	}
}

func fails(t *testing.T, what string, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Errorf("%s: got error %v, want %v", what, err, want)
	}
}

// caller is an ordinary HTTPS client of one replica, as curl would be.
type caller struct {
	t       *testing.T
	address string
	header  http.Header
	tls     *tls.Config
}

func newCaller(t *testing.T, c *apitest.Cluster, replica int, role principal.Role) caller {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must.Get(folder.LoadClient(c.Dir, principal.Reader)).CA)
	return caller{t, c.Replicas[replica].Address, http.Header{"Authorization": {"Bearer " + c.Token(role)}}, &tls.Config{RootCAs: roots}}
}

func (c caller) with(header, value string) caller {
	c.header = c.header.Clone()
	c.header.Set(header, value)
	return c
}

func (c caller) open(method, path, body string) *http.Response {
	c.t.Helper()
	request := must.Get(http.NewRequestWithContext(c.t.Context(), method, "https://"+c.address+path, strings.NewReader(body)))
	request.Header = c.header
	transport := &http.Transport{TLSClientConfig: c.tls, DisableCompression: true, ForceAttemptHTTP2: true}
	c.t.Cleanup(transport.CloseIdleConnections)
	return must.Get(transport.RoundTrip(request)) //nolint:bodyclose // The caller does.
}

func (c caller) do(method, path, body string) (int, string) {
	c.t.Helper()
	response := c.open(method, path, body)
	defer response.Body.Close()
	return response.StatusCode, string(must.Get(io.ReadAll(response.Body)))
}

// expect sends a request, checks the status, and returns the body.
func (c caller) expect(code int, method, path, body string) string {
	c.t.Helper()
	got, text := c.do(method, path, body)
	if got != code {
		c.t.Errorf("%s %s %.80s: got %d %.200s, want %d", method, path, body, got, text, code)
	}
	return text
}

func (c caller) get(code int, path string) string {
	c.t.Helper()
	return c.expect(code, http.MethodGet, path, "")
}
