// Package aggregator is the server: it joins the listener, the ingest server, the report store,
// the log and the API, and runs the leader's duties while it leads. A merger has only the first three.
package aggregator

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/aggregator/notify"
	"github.com/quorvet/quorvet/internal/aggregator/signon"
	"github.com/quorvet/quorvet/internal/aggregator/window"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// Config describes one aggregator.
type Config struct {
	Folder *folder.Aggregator
	// Data is the folder of the log and the state. A merger has none.
	Data string
	// Listener is the one socket for collectors, readers and peers. Run closes it.
	Listener net.Listener
	// Alertmanagers lists every Alertmanager peer.
	Alertmanagers []notify.Target
	// PageLines is the size at which an incident is critical, or 0 for the default.
	PageLines int
	// SignOn, if set, lets people sign in through an identity provider.
	SignOn *signon.Provider
	// ConsoleCertificate, if set, is the operator's own, for browsers.
	ConsoleCertificate *identity.Renewable
	// ConsoleURL, if set, is where the links in incidents' pages lead.
	ConsoleURL string
	// PaceGarbage lets the aggregator set the garbage collector, for the whole process.
	PaceGarbage bool
	// EndsWithProcess says that the process exits when Run returns, which then waits only for the log. All other work outlasts a crash.
	EndsWithProcess bool
	// CheckMetricConfig says what is wrong with a config for the collectors, of whose code an aggregator imports none.
	CheckMetricConfig func(text []byte) error
	// Version names this build in the cluster's status.
	Version string
	Logger  *slog.Logger
	Host    Host
}

// Server is a running aggregator that has the log.
type Server struct {
	node
	raftLog *raftlog.Log
	admin   administration
	// patience is how long the work in hand may pause this process, in nanoseconds.
	patience  atomic.Int64
	lastStorm lastStorm
	// questions counts the calls for evidence.
	questions *semaphore.Weighted
	// listLanes is held by the commits that end late lists.
	listLanes *semaphore.Weighted
	// readerWhys paces the questions to collectors that readers cause.
	readerWhys  *rate.Limiter
	lastReaders lastReaders
	// unrecorded has the operators' acts that wait for a majority.
	unrecorded chan *state.RecordOnce
	tokens     tokenRecorder
	lastCensus lastCensus
	// duties run while it leads and has an epoch. One that returns an error is run again.
	duties []duty
}

type duty struct {
	name string
	run  func(leading context.Context) error
}

// Run serves until ctx ends, or until the log cannot go on.
func Run(ctx context.Context, config Config) error {
	defer config.Listener.Close()
	if err := config.checkConsoleCertificate(); err != nil {
		return err
	}
	if config.Folder.IsMerger() {
		return runMerger(ctx, config)
	}
	s, err := open(config)
	if err != nil {
		return err
	}
	return s.run(ctx, s.raftLog.Run)
}

func open(config Config) (*Server, error) {
	s := &Server{questions: semaphore.NewWeighted(mostQuestions), listLanes: semaphore.NewWeighted(listLanes), unrecorded: make(chan *state.RecordOnce, maxUnrecorded)}
	err := s.openFolder(config, state.NewStore(func(read func(raftlog.Reader) error) error { return s.raftLog.Read(read) }))
	if err != nil {
		return nil, err
	}
	s.raftLog, err = raftlog.Open(raftlog.Config{
		Dir: s.Data, Cluster: s.Folder.ID, ID: s.id, Members: logMembers(s.Folder), TokenPath: s.Folder.TokenPath,
		MembersPath: s.Folder.MembersPath, Removed: s.isRemoved,
		Machine: s.store, LoadOutline: s.store.LoadOutline, Busy: s.deciding, Patience: s.expectedPause, Logger: s.Logger, FS: s.Host.FS, Pipe: s.Host.Pipe, Memory: s.Host.Memory,
		Dial: func(ctx context.Context, m raftlog.Member) (net.Conn, error) {
			return s.dial(ctx, m, logProtocol, s.lineage)
		},
	})
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", s.Data, err)
	}
	s.wireOwner(s.raftLog, nil, window.Config{Commit: s.commitWindows})
	s.wireMetrics()
	submitCall.Serve(s.mesh, s.submitted)
	s.tokens.server = s
	s.chores = append(s.chores, s.keepTime, s.lead, s.recordLater, s.tokens.watchKeys, s.decideWindows)
	if s.PaceGarbage {
		s.chores = append(s.chores, func(ctx context.Context) { s.paceGarbage(ctx, func() bool { return s.strain() == inStorm }) })
	}
	s.duties = []duty{{"mirroring the members", s.mirrorMembers}}
	s.wirePauses()
	s.wireRoom()
	s.wireKeeping()
	s.wireRevocations()
	s.wireReasons()
	s.wireSpells()
	s.wireIncidents()
	s.wireAdmin()
	s.wireAnchors()
	for i, chore := range s.chores {
		s.chores[i] = s.onceLoaded(chore)
	}
	s.chores = append(s.chores, s.serve) // The log needs its peers while the state loads.
	return s, nil
}

func (s *Server) onceLoaded(chore func(context.Context)) func(context.Context) {
	return func(ctx context.Context) {
		select {
		case <-s.raftLog.Loaded():
			chore(ctx)
		case <-ctx.Done():
		}
	}
}

// Vouch implements api.Cluster.
func (s *Server) Vouch() error { return s.raftLog.Vouch() }
