package relay

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/memory"
	"github.com/quorvet/quorvet/internal/collector/relayed"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/relays"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/must"
)

const twinWindow = 10 * time.Second

// twins are two tests that are given the same writes, one directly and one through a relay. They need a synctest bubble.
type twins struct {
	*testing.T
	direct, member *judge
	toDirect       http.Handler
	lines          []string

	data, home string
	own        *identity.Credentials // the relay's
	pin        principal.Pin
	members    *identity.Credentials
	version    uint64
	relay      *Relay
	toRelay    http.Handler
	stopRelay  func()
	subscriber *relayed.Subscriber
	stopMember func()
	calls      chan net.Conn
}

func newTwins(t *testing.T, config string, lines ...string) *twins {
	tw := &twins{T: t, direct: newJudge(config), member: newJudge(config), data: t.TempDir(), home: t.TempDir(), calls: make(chan net.Conn)}
	mux := http.NewServeMux()
	feed.Register(mux, feed.DefaultNaming(), tw.direct)
	tw.toDirect = mux
	tw.issueCredentials()
	tw.startRelay()
	tw.tellRelay(lines) // A real relay does not listen before it has a duty.
	tw.lines = lines
	tw.startMember()
	t.Cleanup(func() { tw.stopMember(); tw.stopRelay(); time.Sleep(time.Minute) })
	return tw
}

func (tw *twins) issueCredentials() {
	authority := must.Get(identity.NewAuthority("twins"))
	issue := func(role principal.Role, name string) *identity.Credentials {
		return must.Get(identity.New(must.Get(authority.Issue(principal.Identity{Role: role, Name: name}, 24*time.Hour)), authority.Cert))
	}
	voter := issue(principal.Aggregator, "aggregator-0")
	tw.members = issue(principal.Collector, "m0")
	token := must.Get(identity.ParseJoinToken(must.Get(authority.JoinToken(relays.Identity("r").Name, 1, time.Now().Add(time.Hour), []string{"voter:1"}, identity.Timing{}))))
	key := must.Get(token.NewKey())
	applicant := must.Get(token.Applicant(key))

	near, far := bufferedPipe()
	defer near.Close()
	config := tw.members.ClientTLS("")
	config.NextProtos, config.VerifyConnection = []string{relayed.Protocol}, nil
	conn := tls.Client(near, config) // A request must be signed for some connection.
	go func() { _ = tls.Server(far, voter.RelayTLS(relayed.Protocol)).Handshake() }()
	must.Do(conn.Handshake())
	claim, _, err := voter.VerifyRequest(must.Get(applicant.Request(conn.ConnectionState())), conn.ConnectionState())
	must.Do(err)
	cert, _, err := applicant.Accept(must.Get(voter.Certify(claim, time.Now())))
	must.Do(err)
	tw.own, tw.pin = must.Get(identity.New(identity.KeyPair{Cert: cert, Key: key}, authority.Cert)), claim.Pin()
}

// bufferedPipe lets both ends write at once, as TLS does.
func bufferedPipe() (near, far net.Conn) {
	near, left := net.Pipe()
	far, right := net.Pipe()
	pass := func(to, from net.Conn) { _, _ = io.Copy(to, from); to.Close(); from.Close() }
	go pass(left, right)
	go pass(right, left)
	return near, far
}

type pipeListener struct {
	net.Listener
	calls  chan net.Conn
	closed <-chan struct{}
}

func (l pipeListener) Close() error { return nil }

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.calls:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (tw *twins) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	near, far := bufferedPipe()
	select {
	case tw.calls <- far:
		return near, nil
	case <-ctx.Done():
		near.Close()
		return nil, ctx.Err()
	}
}

func runUntilStopped(jobs ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, job := range jobs {
		running.Go(func() { job(ctx) })
	}
	return func() { cancel(); running.Wait() }
}

func (tw *twins) startRelay() {
	time.Sleep(time.Millisecond) // Each run numbers its series from the time of its start.
	time.Sleep(2 * sendPause)
	synctest.Wait() // The last run's connections use the same credentials.
	r := must.Get(New(Config{Credentials: tw.own, Data: tw.data, Home: tw.home, Logger: slog.New(slog.DiscardHandler)}))
	r.journal.files.sync = func(*os.File) error { return nil }
	tw.relay, tw.toRelay = r, r.Handler(collector.Feeds{Naming: feed.DefaultNaming()})
	tw.stopRelay = runUntilStopped(r.keepJournal, r.keepTidy, r.keepBookmark, func(ctx context.Context) { r.accept(ctx, pipeListener{calls: tw.calls, closed: ctx.Done()}) })
}

// startMember keeps the member's test, as saved baselines would.
func (tw *twins) startMember() {
	tw.subscriber = relayed.New(relayed.Config{Host: tw.member, Credentials: tw.members, Window: twinWindow, Logger: slog.New(slog.DiscardHandler), Dial: tw.dial})
	tw.stopMember = runUntilStopped(tw.subscriber.Run)
	tw.tellMembers(tw.lines)
}

func (tw *twins) edit(lines []string) {
	tw.tellMembers(lines)
	tw.tellRelay(lines)
}

func (tw *twins) tellRelay(lines []string) {
	tw.version++
	tw.relay.adopt(wire.RelayDuty{Streams: []wire.RelayStream{{Version: 1 + tw.version, Lines: lines, Members: []wire.RelayMember{{Name: "m0"}}}}})
	must.Do(tw.relay.saveDuty())
}

func (tw *twins) tellMembers(lines []string) {
	tw.lines = lines
	tw.direct.setLines(lines)
	tw.member.setLines(lines)
	tw.subscriber.Follow(&wire.Assignment{Duty: wire.Duty{
		Lines: lines, Wiring: wire.WiringOf(len(lines), func(int) (_, _, _ string) { return "", "olt", "" }),
		Relayed: []wire.Relayed{{Nodes: []string{"olt"}, Relays: []wire.RelayContact{{Name: "r", Key: tw.pin}}}},
	}}, func(uint64) (int, bool) { return 0, true })
}

// write takes Influx lines, or OTLP in JSON.
func (tw *twins) write(body string) {
	tw.Helper()
	for _, handler := range []http.Handler{tw.toDirect, tw.toRelay} {
		request := httptest.NewRequest(http.MethodPost, "/write", strings.NewReader(body))
		if strings.HasPrefix(body, "{") {
			request = httptest.NewRequest(http.MethodPost, "/v1/metrics", strings.NewReader(body))
			request.Header.Set("Content-Type", "application/json")
		}
		answer := httptest.NewRecorder()
		handler.ServeHTTP(answer, request)
		if answer.Code >= http.StatusMultipleChoices {
			tw.Fatalf("a write got %d: %s", answer.Code, answer.Body)
		}
	}
}

// at sleeps until some time into the present window.
func (tw *twins) at(offset time.Duration) {
	time.Sleep(time.Until(time.Now().Truncate(twinWindow).Add(offset)))
}

// close ends the present window, and returns a letter for each line: A for a clear fault, b for blind, and otherwise a dot.
func (tw *twins) close() (direct, member string) {
	window := time.Now().UnixNano() / int64(twinWindow)
	tw.at(twinWindow)
	return tw.direct.close(window, nil), tw.member.close(window, tw.subscriber.Behind())
}

// A judge is the part of a collector that a relay's samples reach.
type judge struct {
	mu sync.Mutex
	*detect.Detector
	began time.Time
}

func newJudge(config string) *judge {
	j := &judge{Detector: detect.New(must.Get(detect.ParseConfig([]byte(config))), twinWindow), began: time.Now()}
	j.Open(time.Now().UnixNano()/int64(twinWindow), 0)
	return j
}

func (j *judge) setLines(lines []string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.SetLines(lines)
}

func (j *judge) close(window int64, behind map[string]relayed.Lag) string {
	j.mu.Lock()
	defer j.mu.Unlock()
	letters := []byte(strings.Repeat(".", len(j.Lines())))
	for line, p := range j.Close(window) {
		if _, lags := behind[j.Lines()[line]]; memory.ClearFault(p) {
			letters[line] = 'A'
		} else if lags || math.IsNaN(p) {
			letters[line] = 'b'
		}
	}
	return string(letters)
}

func (j *judge) explain() string {
	j.mu.Lock()
	defer j.mu.Unlock()
	var text strings.Builder
	must.Do(j.Explain(&text, func(string) string { return "" }))
	return text.String()
}

func (j *judge) find(s *feed.Sample) (line int, _ *detect.Stream, _ detect.Sample) {
	if s.Route == nil {
		s.Route = &detect.Stream{Metric: s.Metric, Labels: s.Labels, Sum: s.Sum}
	}
	return slices.Index(j.Lines(), s.Line), s.Route.(*detect.Stream),
		detect.Sample{Time: s.Time, Value: s.Value, Word: s.Word, Arrived: time.Since(j.began), Freshness: s.Freshness, Follows: s.Follows}
}

func (j *judge) Take(samples []feed.Sample, _ bool, _ *feed.Receipt) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for i := range samples {
		j.Detector.Take(j.find(&samples[i]))
	}
}

func (j *judge) RestoreStates(lines []string, held []relayed.Recalled) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, line := range lines {
		if at := slices.Index(j.Lines(), line); at >= 0 {
			j.RecheckStates(at)
		}
	}
	for i := range held {
		if line, st, s := j.find(&held[i].Sample); line >= 0 {
			j.Recall(line, st, s, held[i].Replaced)
		}
	}
}

func (j *judge) OnChange(s *feed.Series) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.Detector.OnChange(&detect.Stream{Metric: s.Metric, Labels: s.Labels})
}

func (*judge) Ready() bool                    { return true }
func (*judge) Drop(feed.Problem, int, string) {}
func (*judge) ForgetStates([]string)          {} // No line is left without its relay.
func (*judge) Now() time.Time                 { return time.Now() }
