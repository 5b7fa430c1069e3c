// Package api is the HTTPS interface for readers and operators. openapi.yaml
// and docs/api.md describe it.
//
// A replica may be behind, so it serves a window that it has at once, and says
// anything about the present ("not decided", "latest") only after a barrier.
//
// A note or a silence that is sent again is made once. Without an Idempotency-Key:
//
//   - A note is a repeat if its author's last note on the incident has the same words, and is under 5 minutes old.
//   - A silence is a repeat if the same operator has sent the same fields, and that silence is not over. A repeat with
//     seconds and no from prolongs it, if the end moves by over 5 minutes or a twentieth of its length.
//
// A change that has a Content-Length may be 1 GiB. Its files may each be 2 GiB once unzipped.
package api

import (
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/budget"
	"github.com/quorvet/quorvet/internal/aggregator/census"
	"github.com/quorvet/quorvet/internal/aggregator/console"
	"github.com/quorvet/quorvet/internal/aggregator/signon"
	"github.com/quorvet/quorvet/internal/aggregator/suspects"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
)

// Cluster is what the API needs of the aggregator that it runs in.
type Cluster interface {
	// Serving reports whether this node has recovered, so that its state may be read. It is cheap.
	Serving() bool
	// Barrier returns once this node has applied all that was committed before the call.
	Barrier(ctx context.Context) error
	// Submit commits a command, from any node, and returns what state.Outcome
	// makes of its result. After any error but a state.Refusal it may yet commit.
	// It passes the command through state.Guard.
	Submit(ctx context.Context, command state.Command) ([]byte, error)
	// Record makes an event of an act that needs no command. If no majority answers, it does so once one does.
	Record(ctx context.Context, act state.Act)
	// Keep waits, for a short while at most, until every voter that answers could alone give a backup of all that is committed.
	Keep(ctx context.Context)
	// Now is the cluster's time.
	Now() time.Time
	// Status describes the cluster, even while this node recovers. The API fills
	// in what the state holds: the schedule, windows, epoch, sizes and chance of capture.
	Status(ctx context.Context) client.Status
	// Evidence returns what each of a line's collectors said in a recent window,
	// in seat order, or nothing if the reports are no longer held.
	Evidence(ctx context.Context, window int64, line uint32) ([]wire.Testimony, error)
	// Why returns the reason that a majority of them give for what they said, or none.
	Why(ctx context.Context, window int64, line uint32, said []wire.Testimony) wire.Reason
	// Graph returns what the committees that have had a line measured on it. They are as [state.Store.WatchersSince] gives them.
	Graph(ctx context.Context, line string, query wire.GraphQuery, committees [][]uint32) (client.Graph, error)
	// Suspects returns the collectors that depart from their committees, worst first.
	Suspects(ctx context.Context) ([]suspects.Finding, error)
	// Census lists the collectors, as all the aggregators that answer have seen them.
	Census(ctx context.Context) (*census.List, error)
	// Vouch declares that the voters which answer this node hold all that was committed.
	Vouch() error
	// SaveRevocations returns once most voters hold this replica's revocations where a restore finds them.
	// It also takes in theirs, even if it fails.
	SaveRevocations(ctx context.Context) error
}

// Verifier says whom a token was issued to.
type Verifier interface {
	Verify(token string) (principal.Identity, error)
}

// Holder says whose a token is: a session's by the state, and any other by its signature. It does not check the expiry.
func Holder(token string, head *state.Head, signed Verifier) (principal.Identity, error) {
	if identity.IsSession(token) {
		return head.SessionHolder(token)
	}
	return signed.Verify(token)
}

// Config joins the API to an aggregator.
type Config struct {
	Store   *state.Store
	Cluster Cluster
	Admin   Admin
	Tokens  Verifier
	// SignOn is nil if people cannot sign in here. Sessions from other aggregators work all the same.
	SignOn *signon.Provider
	// InContact reports whether this replica has lacked nothing committed at some
	// moment within a limit. If nil, it is taken to.
	InContact func(limit time.Duration) bool
	// Yield waits while a window needs the processor. It may be nil.
	Yield func(context.Context) error
	// SourcesOf returns how many independent sources a line has. It may be nil.
	SourcesOf func(ctx context.Context, line uint32) int
	// CheckMetricConfig says what is wrong with a config for the collectors.
	CheckMetricConfig func(text []byte) error
	// Memory is what reports, answers and large changes take theirs from. Without it they share one of their own.
	Memory budget.Budget
	// SpoolFolder is where exports may wait for slow readers. If it is empty, they wait in memory.
	SpoolFolder string
	// Started is when the aggregator did.
	Started time.Time
	Logger  *slog.Logger
}

type server struct {
	Config
	// spools has a place for each export that waits on disk.
	spools       chan struct{}
	bodies       bodyCache
	room         *room
	largeChanges *semaphore.Weighted
	surveyed     lastSurvey
	// history lets one walk through old windows run at a time, so that such
	// walks leave the other cores to the window being decided.
	history chan struct{}
	// reporting does the same for reports, which take too long to share that turn.
	reporting chan struct{}
	// scanning does the same for searches through many incidents.
	scanning chan struct{}
	// bulk is the turn for long lists, which guards everyLine.
	bulk      chan struct{}
	everyLine everyLine
	graphs    *graphQueue
	probes    singleflight.Group
	// signInFailures paces their lines in the log.
	signInFailures rate.Sometimes
	paces          paces
	sessionChecks  singleflight.Group
	// checkFailedAt is where the log stood when the check of a session last found no majority.
	checkFailedAt atomic.Pointer[state.Position]
}

// New returns the handler of the API and the console. Long polls end when
// their request's context does.
func New(config Config) http.Handler {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.Yield == nil {
		config.Yield = context.Context.Err
	}
	s := &server{spools: make(chan struct{}, mostSpools), Config: config, history: make(chan struct{}, 1), reporting: make(chan struct{}, 1), bulk: make(chan struct{}, 1)}
	s.scanning = make(chan struct{}, 1)
	s.graphs, s.signInFailures.Interval = newGraphQueue(), time.Minute
	if s.Memory.Weighted == nil {
		s.Memory = budget.New(budget.Size)
	}
	s.room, s.largeChanges = roomIn(s.Memory), semaphore.NewWeighted(largeChangeRoom)
	mux := http.NewServeMux()
	methods := map[string][]string{}
	for _, r := range s.routes() {
		mux.Handle(r.method+" "+r.path, s.handler(r))
		methods[r.path] = append(methods[r.path], r.method)
	}
	unrouted := http.NewServeMux()
	for path, allowed := range methods {
		unrouted.Handle(path, wrongMethod(allowed))
	}
	unrouted.HandleFunc("/", noSuchPath)
	mux.Handle("/v1/", unrouted)
	mux.Handle("/", console.Handler(func() []string {
		return convert(s.Store.Head().Replicas(), func(a state.Aggregator) string { return a.Address })
	}))
	return mux
}

// readingHistory runs a long read when its turn comes.
func readingHistory[T any](ctx context.Context, s *server, read func() (T, error)) (T, error) {
	return inTurn(ctx, s.history, read)
}

func inTurn[T any](ctx context.Context, turn chan struct{}, read func() (T, error)) (T, error) {
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
		return read()
	case <-ctx.Done():
		var none T
		return none, unavailable("this aggregator is busy reading history")
	}
}
