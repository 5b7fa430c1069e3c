package listener

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A porch is a listener on loopback, with a route for readers and one for collectors.
type porch struct {
	address   string
	collector *identity.Credentials
	refused   chan string
	soon      atomic.Bool
}

func newPorch(t *testing.T, open, hold func() bool) *porch {
	authority, socket := must.Get(identity.NewAuthority("test")), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	node := func(role principal.Role) *identity.Credentials {
		return must.Get(identity.New(must.Get(authority.Issue(principal.Identity{Role: role, Name: "0"}, time.Hour)), authority.Cert))
	}
	p := &porch{address: socket.Addr().String(), collector: node(principal.Collector), refused: make(chan string, 10)}
	welcome := func(conn net.Conn, _ principal.Identity) {
		_, _ = conn.Write([]byte{1})
		conn.Close()
	}
	go Serve(t.Context(), socket, Config{
		Credentials: node(principal.Aggregator), Window: time.Second, Refused: func(reason string) { p.refused <- reason }, Logger: slog.New(slog.DiscardHandler),
		Routes: []Route{{Protocol: "http/1.1", Serve: welcome}, {Protocol: wire.ReportProtocol, Role: principal.Collector, Open: open, Soon: p.soon.Load, Hold: hold, Serve: welcome}},
	})
	return p
}

// visit shakes hands over a socket, and waits to be let in.
func (p *porch) visit(socket net.Conn, protocols ...string) error {
	config := p.collector.ClientTLS(protocols[0])
	config.NextProtos = protocols
	conn := tls.Client(socket, config)
	defer conn.Close()
	_, err := io.ReadFull(conn, make([]byte, 1))
	return err
}

func (p *porch) dial() net.Conn { return must.Get(net.Dial("tcp", p.address)) }

func TestAHeldSpareDelaysNobodyAndCostsNothingOnceAbandoned(t *testing.T) {
	asked, release := make(chan struct{}), make(chan struct{})
	p := newPorch(t, nil, func() bool {
		close(asked)
		<-release
		return false
	})
	spare, gaveUp := p.dial(), make(chan error)
	go func() { gaveUp <- p.visit(spare, wire.ReportProtocol, wire.SpareHint) }()
	<-asked
	for _, protocol := range []string{"http/1.1", wire.ReportProtocol} {
		if err := p.visit(p.dial(), protocol); err != nil {
			t.Errorf("%s: %v", protocol, err)
		}
	}
	spare.Close()
	if <-gaveUp == nil {
		t.Error("the spare was let in")
	}
	must.Do(p.visit(p.dial(), "http/1.1")) // By now the hang-up has crossed the loopback.
	close(release)
	if reason := <-p.refused; reason != "abandoned" {
		t.Errorf("refused as %q", reason)
	}
}

func TestOnlyAFirstLinkShakesHandsOnARouteThatIsSoonToOpen(t *testing.T) {
	var open atomic.Bool
	p := newPorch(t, open.Load, nil)
	p.soon.Store(true)
	spare := make(chan error, 1)
	go func() { spare <- p.visit(p.dial(), wire.ReportProtocol, wire.SpareHint) }()
	if err := p.visit(p.dial(), wire.ReportProtocol); err != nil || len(spare) > 0 {
		t.Errorf("the first link got %v, and %d spare ones were answered", err, len(spare))
	}
	open.Store(true)
	must.Do(<-spare)
}

func TestACollectorWaitsForARouteToOpenAndReadersDoNot(t *testing.T) {
	var open atomic.Bool
	asked := make(chan struct{})
	ask := sync.OnceFunc(func() { close(asked) })
	p := newPorch(t, func() bool {
		defer ask()
		return open.Load()
	}, nil)
	visited := make(chan error)
	go func() { visited <- p.visit(p.dial(), wire.ReportProtocol) }()
	<-asked
	must.Do(p.visit(p.dial(), "http/1.1"))
	open.Store(true)
	if err := <-visited; err != nil {
		t.Error(err)
	}
}

func TestPlainHTTPGetsAHint(t *testing.T) {
	p := newPorch(t, nil, nil)
	for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodDelete} {
		request := must.Get(http.NewRequest(method, "http://"+p.address+"/v1/reports", strings.NewReader(strings.Repeat("x", 20_000))))
		response, err := http.DefaultClient.Do(request)
		must.Do(err)
		body := string(must.Get(io.ReadAll(response.Body)))
		response.Body.Close()
		if response.StatusCode != http.StatusBadRequest || !strings.Contains(body, "https://") || strings.Count(body, "\n") != 1 || <-p.refused != "plain_http" {
			t.Errorf("%s: %s, %q", method, response.Status, body)
		}
	}
}
