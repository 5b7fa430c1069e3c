package relay

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector"
	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/relayed"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A bench is one relay with no cluster. Its one stream has the lines a and b, and the members m0 to m2.
type bench struct {
	*testing.T
	*Relay
	authority *identity.Authority
	handler   http.Handler
	stop      func()
}

func newBench(t *testing.T, data string) *bench {
	b := &bench{T: t, authority: must.Get(identity.NewAuthority("bench"))}
	b.Relay = must.Get(New(Config{Credentials: b.credentials("relay"), Data: data, Logger: slog.New(slog.DiscardHandler)}))
	b.adopt(wire.RelayDuty{Streams: []wire.RelayStream{{Version: 2, Lines: []string{"a", "b"}, Members: []wire.RelayMember{{Name: "m0"}, {Name: "m1"}, {Name: "m2"}}}}})
	must.Do(b.saveDuty())
	b.handler = b.Handler(collector.Feeds{Naming: feed.DefaultNaming()})
	return b
}

func (b *bench) credentials(name string) *identity.Credentials {
	return must.Get(identity.New(must.Get(b.authority.Issue(principal.Identity{Role: principal.Collector, Name: name}, time.Hour)), b.authority.Cert))
}

// start returns the address at which members connect.
func (b *bench) start() string {
	ctx, cancel := context.WithCancel(context.Background())
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	var running sync.WaitGroup
	running.Go(func() { b.keepJournal(ctx) })
	running.Go(func() { b.accept(ctx, listener) })
	b.stop = func() { cancel(); running.Wait() }
	b.Cleanup(b.stop)
	return listener.Addr().String()
}

func (b *bench) post(body string) int {
	answer := httptest.NewRecorder()
	b.handler.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/write", strings.NewReader(body)))
	return answer.Code
}

func (b *bench) write(body string) {
	b.Helper()
	if status := b.post(body); status != http.StatusNoContent {
		b.Fatalf("a write got %d", status)
	}
}

// heldBy returns the newest value of each series, as a member that connects would get it.
func heldBy(r *Relay) map[string]float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	values := map[string]float64{}
	for name, l := range r.lines {
		for _, s := range l.series {
			var chunk relayed.Chunk
			s.addHeld(&chunk)
			must.Do(relayed.ReadChunk(chunk.Bytes, func(e *relayed.Entry) { values[name+" "+s.Metric] = e.Value }))
		}
	}
	return values
}

func (b *bench) journalFiles() []string {
	return must.Get(filepath.Glob(filepath.Join(b.config.Data, journalFolder, "*")))
}

// subscribe returns a member's connection, on which it has sent one ping.
func (b *bench) subscribe(address, member string, wanted relayed.Subscription) *tls.Conn {
	config := b.credentials(member).ClientTLS("")
	config.NextProtos, config.VerifyConnection = []string{relayed.Protocol}, nil
	conn := tls.Client(must.Get(net.Dial("tcp", address)), config)
	b.Cleanup(func() { conn.NetConn().Close() })
	_, _ = conn.Write(append(wanted.Frame(), wire.Frame(relayed.KindPing, make([]byte, 8))...)) // A refusal shows when it reads.
	return conn
}

// transcript describes a connection's frames up to the next ping, and returns the last place.
func transcript(conn *tls.Conn) (text string, place uint64) {
	_ = conn.SetReadDeadline(time.Now().Add(stalledFor / 2))
	var words []string
	for {
		kind, body, err := wire.ReadFrame(conn, relayed.LargestFrame)
		switch {
		case err != nil:
			return strings.Join(append(words, "ended"), " "), place
		case kind == relayed.KindPing:
			return strings.Join(words, " "), place
		case kind == relayed.KindHeldEnd:
			words = append(words, "|")
		case kind == relayed.KindSamples:
			place, body = binary.BigEndian.Uint64(body), body[8:]
		}
		must.Do(relayed.ReadChunk(body, func(e *relayed.Entry) {
			words = append(words, fmt.Sprint(map[wire.Kind]string{relayed.KindHeld: "held:"}[kind], e.Value))
		}))
	}
}
