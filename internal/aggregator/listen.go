package aggregator

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/api"
	"github.com/quorvet/quorvet/internal/aggregator/budget"
	"github.com/quorvet/quorvet/internal/aggregator/listener"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/pki/join"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// The ALPN names of what aggregators speak among themselves. A release that adds commands renames logProtocol, which keeps older builds out of the log.
const (
	logProtocol     = "quorvet-log/5"     // Raft and recovery
	peerProtocol    = "quorvet-peer/7"    // heartbeats, views, evidence and forwarded commands
	revokedProtocol = "quorvet-revoked/2" // the entries of revoked.json and renewed.json, also across a restore
)

const dialTimeout = 3 * time.Second

func (s *Server) serve(ctx context.Context) {
	memory := budget.New(budget.Size)
	go s.chargeImposed(ctx, memory)
	var spools string
	if s.Host.FS == nil {
		spools = s.Data
	}
	readers := api.New(api.Config{
		Store: s.store, Memory: memory, SpoolFolder: spools, Cluster: s, Admin: &s.admin, Tokens: &s.tokens, SignOn: s.SignOn,
		InContact: s.contact.within, Yield: s.yield, SourcesOf: s.sourcesOf, CheckMetricConfig: s.CheckMetricConfig, Started: time.Now(), Logger: s.Logger,
	})
	greet := func() func(context.Context) context.Context { return api.Greet(s.store) }
	s.listen(ctx, s.raftLog.IsLoaded, readers, greet, listener.Route{Protocol: logProtocol, Role: principal.Aggregator, Serve: s.fromLog(s.raftLog.Serve)})
}

// listen serves the socket until ctx ends. greet, which may be nil, is for readers' connections.
// Until the state is loaded, only the further routes are open.
func (s *node) listen(ctx context.Context, loaded func() bool, readers http.Handler, greet func() func(context.Context) context.Context, more ...listener.Route) {
	public, private := listener.NewListener(), listener.NewListener()
	for ln, handler := range map[*listener.Listener]http.Handler{public: s.publicHandler(readers), private: s.mesh} {
		server := &http.Server{
			Handler:                      handler,
			BaseContext:                  func(net.Listener) context.Context { return ctx },
			ConnContext:                  listener.WithConn,
			ReadHeaderTimeout:            10 * time.Second,
			IdleTimeout:                  2 * time.Minute,
			DisableGeneralOptionsHandler: true,
			MaxHeaderBytes:               16 << 10,
			HTTP2:                        &http.HTTP2Config{MaxConcurrentStreams: 100, MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerConnection: 256 << 10},
			ErrorLog:                     slog.NewLogLogger(s.Logger.Handler(), slog.LevelDebug),
		}
		go func() { _ = server.Serve(ln) }() // It ends only by Close.
		defer server.Close()
	}
	opening := awaitOpening(ctx, func() bool { return loaded() && s.hasMetVoters() }, s.ready)
	listener.Serve(ctx, s.Listener, listener.Config{
		Credentials: s.Folder.Credentials, Window: s.Folder.Schedule.Window, Lag: s.Folder.Schedule.Lag, Sockets: s.sockets, Refused: s.metrics.connection, Logger: s.Logger,
		LargestReport: s.ingest.LargestReport, SinceClose: s.sinceClose, Busy: s.ingest.Gathering, KeysReplaced: s.renewed.grown, Instead: s.consoleTLS,
		Routes: append([]listener.Route{
			{Protocol: "h2", Open: loaded, Greet: greet, Serve: public.Admit},
			{Protocol: "http/1.1", Open: loaded, Greet: greet, Serve: public.Admit},
			{Protocol: wire.ReportProtocol, Role: principal.Collector, Open: s.ingest.TakesNewLinks, Soon: opening.soon, Hold: s.ingest.Gathering, Resume: true, Serve: opening.before(s.ingest.ServeLink)},
			{Protocol: join.Protocol, Open: s.ready, Serve: func(conn net.Conn, _ principal.Identity) { s.serveJoin(ctx, conn) }},
			{Protocol: revokedProtocol, Role: principal.Aggregator, Open: loaded, Serve: s.serveSwap},
			{Protocol: peerProtocol, Role: principal.Aggregator, Open: loaded, Serve: s.fromPeer(func(conn net.Conn, _ uint64) {
				private.Admit(conn, principal.Identity{})
			})},
		}, more...),
	})
}

func (s *node) sinceClose() time.Duration {
	now, schedule := s.Now(), s.Folder.Schedule
	return now.Sub(schedule.Close(schedule.LastClosed(now)))
}

// publicHandler leaves collectors' requests to the ingest server's limits, and screens all others.
func (s *node) publicHandler(readers http.Handler) http.Handler {
	collectors, others := http.NewServeMux(), listener.Screen(s.holderOf, s.metrics.connection, s.tellDistrust(s.readersHandler(readers)))
	s.ingest.Routes(collectors)
	collectors.Handle("POST "+wire.RelayDutyPath, s.relayDuties())
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Only an exact match: a mux's own redirects and refusals are metered by nobody.
		if _, pattern := collectors.Handler(r); pattern == r.Method+" "+r.URL.Path {
			collectors.ServeHTTP(w, r)
		} else {
			others.ServeHTTP(w, r)
		}
	})
}

// holderOf returns what a request's connection counts against, or "" if it has no valid token.
// That is the token, so that a thief closes no connection of the owner's new one. But a person can have any number of sessions in turn.
func (s *node) holderOf(r *http.Request) string {
	_, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	token = strings.TrimSpace(token)
	switch who, err := api.Holder(token, s.store.Head(), s); {
	case err != nil || identity.CheckExpiry(token, s.Now()) != nil:
		return ""
	case identity.IsSession(token):
		return who.String()
	}
	return token
}

func (s *node) readersHandler(readers http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", s.metrics.handler())
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "running") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		switch status := s.source.Status(); {
		case !status.Serving:
			http.Error(w, status.Phase, http.StatusServiceUnavailable)
		case status.Leader == 0 || !s.ready():
			http.Error(w, "waiting for a leader", http.StatusServiceUnavailable)
		case s.contact.stalled():
			http.Error(w, "not keeping up with the log", http.StatusServiceUnavailable)
		default:
			fmt.Fprintln(w, "ready")
		}
	})
	mux.Handle("/", readers)
	return mux
}

func (s *node) dialPeer(ctx context.Context, id uint64) (net.Conn, error) {
	return s.dialAs(ctx, id, s.lineage)
}

// dialAs is dialPeer, with the lineage that is to be announced.
func (s *node) dialAs(ctx context.Context, id uint64, lineage func() uint64) (net.Conn, error) {
	for _, m := range s.everyone() {
		if m.ID == id {
			return s.sockets.Dial(func() (net.Conn, error) { return s.dial(ctx, m, peerProtocol, lineage) })
		}
	}
	return nil, fmt.Errorf("aggregator %d is not a member", id-1)
}

// dial connects to a member, for as long as that may be heard.
func (s *node) dial(ctx context.Context, m raftlog.Member, protocol string, lineage func() uint64) (net.Conn, error) {
	conn, err := s.dialTLS(ctx, m, protocol)
	if err != nil {
		return nil, err
	}
	return s.guardDialled(conn, m.ID, protocol, lineage)
}

// dialTLS connects to an aggregator, and checks that it is that one which answers.
func (s *node) dialTLS(ctx context.Context, m raftlog.Member, protocol string) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	socket, err := s.Host.connect(ctx, m.Address)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(socket, s.Folder.Credentials.ClientTLS(protocol))
	if err := conn.HandshakeContext(ctx); err != nil {
		socket.Close()
		s.explainHandshake(m, err)
		if ctx.Err() != nil {
			return nil, fmt.Errorf("%w: %w", raftlog.ErrSwamped, err)
		}
		return nil, err
	}
	if who, _ := identity.Peer(conn.ConnectionState()); who != peerIdentity(m.ID) {
		conn.Close()
		return nil, fmt.Errorf("%s is aggregator %s, not %d", m.Address, who.Name, m.ID-1)
	}
	return conn, nil
}
