package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/identity"
)

// access is the least role that may use a route.
type access = principal.Role

const (
	operators  = principal.Operator
	editors    = principal.Editor
	responders = principal.Responder
	readers    = principal.Reader
	anyone     = access("anyone")
)

// need is what a route needs of this replica.
type need byte

const (
	// fresh routes run after a barrier, unless a GET asks for ?stale=true.
	fresh need = iota
	// recovered routes run on whatever this replica has applied.
	recovered
	// running routes answer during recovery too.
	running
	// direct routes are changes that run once, after a barrier, and need no position from their sender.
	direct
)

// route is one operation of openapi.yaml; a test holds the two together. What
// handle returns is sent as JSON, unless it is a sender.
type route struct {
	method, path string
	access       access
	need         need
	handle       func(*call) (any, error)
}

func (s *server) routes() []route {
	const get, post = http.MethodGet, http.MethodPost
	return slices.Concat([]route{
		{get, "/v1/windows/latest", readers, recovered, s.window},
		{get, "/v1/windows/{number}", readers, recovered, s.window},
		{get, "/v1/windows/{number}/set", readers, recovered, s.set},
		{get, "/v1/windows/{number}/summary", readers, recovered, s.summary},
		{get, "/v1/windows/{number}/undecided", readers, recovered, s.undecided},
		{get, "/v1/windows/{number}/late", readers, recovered, s.late},
		{get, "/v1/windows/{number}/late/so-far", readers, recovered, s.lateSoFar},
		{get, "/v1/windows/{number}/late/addendum", readers, recovered, s.addendum},
		{get, "/v1/names/{page}", readers, recovered, s.names},
		{get, "/v1/windows/{number}/blind", readers, recovered, s.blind},
		{get, "/v1/windows/{number}/off", readers, recovered, s.off},
		{get, "/v1/windows/{number}/places", readers, recovered, s.places},
		{get, "/v1/windows/{number}/alerts", readers, recovered, s.alerts},
		{get, "/v1/windows/{number}/lines", readers, recovered, s.windowLines},
		{get, "/v1/windows", readers, fresh, s.summaries},
		{get, "/v1/chain", readers, recovered, s.chain},

		{get, "/v1/network", readers, fresh, s.network},
		{get, "/v1/report", readers, fresh, s.report},
		{get, "/v1/incidents", readers, fresh, s.incidents},
		{get, "/v1/incidents/{id}", readers, fresh, s.onIncident(showIncident)},
		{get, "/v1/incidents/{id}/lines", readers, fresh, s.onIncident(s.incidentLines)},
		{get, "/v1/incidents/{id}/places", readers, fresh, s.onIncident(s.incidentPlaces)},
		{get, "/v1/incidents/{id}/events", readers, fresh, s.onIncident(s.incidentEvents)},
		{get, "/v1/incidents/{id}/evidence", readers, fresh, s.onIncident(s.incidentEvidence)},
		{post, "/v1/incidents/{id}/acknowledge", responders, fresh, s.onIncident(s.acknowledge)},
		{post, "/v1/incidents/{id}/notes", responders, fresh, s.onIncident(s.addNote)},
		{get, "/v1/events", readers, fresh, s.events},
		{get, "/v1/activity", readers, fresh, s.activity},
		{get, "/v1/silences", readers, fresh, s.silences},
		{post, "/v1/silences", responders, fresh, s.addSilence},
		{post, "/v1/silences/{id}/lift", responders, fresh, s.liftSilence},

		{get, inventoryPath, readers, fresh, s.inventory},
		{http.MethodPatch, inventoryPath, editors, fresh, s.editInventory},
		{get, "/v1/history", readers, fresh, s.lineHistory},
		{get, "/v1/history/moves", readers, fresh, s.lineMoves},
		{get, "/v1/graph", readers, fresh, s.graph},
		{get, "/v1/evidence", readers, fresh, s.evidence},
		{get, "/v1/collectors", operators, fresh, s.collectors},
		{get, "/v1/policy", readers, fresh, s.policy},
		{post, "/v1/policy", operators, fresh, s.setPolicy},
		{get, "/v1/relays", readers, fresh, s.relays},
		{post, "/v1/relays", operators, fresh, s.setRelays},
		{get, "/v1/metric-configs", operators, fresh, s.metricConfigs},
		{post, "/v1/metric-configs", operators, fresh, s.setMetricConfig},
		{get, "/v1/suspects", operators, fresh, s.suspects},
		{get, "/v1/quarantine", operators, fresh, s.quarantined},
		{post, "/v1/quarantine", operators, fresh, s.quarantine},
		{post, "/v1/release", operators, fresh, s.release},

		{get, "/v1/status", readers, running, s.status},
		{get, "/v1/position", responders, fresh, s.position},
		{get, "/v1/me", readers, running, me},
		{post, "/v1/vouch", operators, running, s.vouch},
		{post, "/v1/accept", operators, fresh, s.accept},
		{get, "/v1/openapi.yaml", anyone, running, openAPI},

		{get, "/v1/sign-on", anyone, running, s.beginSignIn},
		{post, "/v1/sign-on", anyone, direct, s.signIn},
		{post, "/v1/sign-out", readers, direct, s.signOut},
		{get, "/v1/sessions", operators, fresh, s.sessions},
		{post, "/v1/sessions/end", operators, fresh, s.endSessions},
	}, s.adminRoutes())
}

// handler checks who is asking and that this replica may answer, then runs the route.
func (s *server) handler(r route) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		c := &call{Request: request, writer: w, query: request.URL.Query(), public: r.access == anyone, claim: claim{room: s.room}}
		defer c.claim.release()
		answer := c.answerWithRoom(func() sender {
			c.releaseBody = func() {}
			defer func() { c.releaseBody() }()
			answer, err := s.run(r, c)
			c.content, c.packed = nil, nil
			if err != nil {
				answer = s.refusal(c, err)
			}
			return encodeAnswer(answer)
		})
		if c.who.Role.Includes(responders) {
			s.sightAgain(c)
		}
		respond(w, answer)
	})
}

func (s *server) run(r route, c *call) (any, error) {
	if r.access != anyone {
		if err := s.authenticate(c, r.access); err != nil {
			return nil, err
		}
		done, err := s.paces.admit(c)
		if err != nil {
			return nil, err
		}
		defer done()
		if err := s.unrevoked(c); err != nil { // The token may have ended during the wait.
			return nil, err
		}
		s.nameReplicas(c)
		defer s.nameReplicas(c) // They may change during a long poll.
	}
	if _, err := url.ParseQuery(c.URL.RawQuery); err != nil { // To pass over such a filter would answer another question.
		return nil, refuse(http.StatusBadRequest, "the query is not URL-encoded: %v", err)
	}
	if s.isLastResort(r, c) {
		return r.handle(c)
	}
	if r.need != running {
		if err := s.mayServe(c, revocationBound(r, c)); err != nil {
			return nil, err
		}
	}
	if c.changes() {
		answer, err := s.runChange(r, c)
		if err == nil && r.need == fresh {
			s.Cluster.Keep(c.Context())
		}
		return answer, err
	}
	if r.need == fresh {
		if err := s.freshen(c); err != nil {
			return nil, err
		}
	}
	return r.handle(c)
}

// nameReplicas lets a reader that runs for long outlive the aggregators that it was given.
func (s *server) nameReplicas(c *call) {
	var addresses []string
	for _, replica := range s.Store.Head().Replicas() {
		addresses = append(addresses, replica.Address)
	}
	c.writer.Header().Set(client.ReplicasHeader, strings.Join(addresses, ","))
}

// isLastResort reports whether a request is for a backup of a replica that may never recover, since an
// administrator has said that the majority is down. What it holds may be all that is left.
func (s *server) isLastResort(r route, c *call) bool {
	return r.path == "/v1/backup" && c.flag("stale") && !s.Cluster.Serving() && s.Store.Head().Current != nil && s.InContact != nil && s.InContact(0)
}

// RevocationBound is how long after its revocation a token can still read from a
// replica that is cut off. Such a replica cannot tell that from an outage, in
// which readers still want history, so the bound outlasts a reboot.
const RevocationBound = 10 * time.Minute

// revocationBound allows no time for what only operators may read, since that shows who sits
// on each committee. All of it passes a barrier anyway, unless it is asked for with ?stale=true.
func revocationBound(r route, c *call) time.Duration {
	if r.access == operators && c.query.Has("stale") {
		return 0
	}
	return RevocationBound
}

const cutOff = "this aggregator reaches no majority, so it cannot know which tokens are revoked; " +
	"if the others are down, touch the file `alone` in its folder, and it serves what it holds for a day"

// mayServe refuses all readers of a replica that is recovering, or that may have missed a revocation for longer than bound.
func (s *server) mayServe(c *call, bound time.Duration) error {
	switch {
	case !s.Cluster.Serving():
		return errRecovering
	case s.InContact == nil || s.InContact(bound):
		return nil
	case s.barrier(c.Context()) != nil:
		return unavailable(cutOff)
	}
	return s.unrevoked(c)
}

// maySeeSeats reports whether the caller of a readers' route is an operator who has surely not been revoked.
func (s *server) maySeeSeats(c *call) bool {
	return c.who.Role == principal.Operator && (!c.query.Has("stale") || s.mayServe(c, 0) == nil)
}

func (s *server) freshen(c *call) error {
	if c.changes() || !c.flag("stale") {
		if err := s.catchUp(c); err != nil {
			return err
		}
	}
	if s.Store.Head().Current == nil {
		return unavailable("the cluster is starting")
	}
	s.showPosition(c)
	return c.stillWanted()
}

func (s *server) authenticate(c *call, allowed access) error {
	scheme, token, _ := strings.Cut(c.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return refuse(http.StatusUnauthorized, "send a token as Authorization: Bearer TOKEN")
	}
	c.token = strings.TrimSpace(token)
	if err := s.awaitSession(c); err != nil {
		return err
	}
	s.checkSession(c)
	if err := s.unrevoked(c); err != nil {
		return err
	}
	switch {
	case c.who.Role.Includes(allowed):
		return nil
	case allowed == operators:
		return refuse(http.StatusForbidden, "this needs an operator's token")
	}
	return refuse(http.StatusForbidden, "this needs an operator's token, or one with the role %s", allowed)
}

// unrevoked checks the caller's token against the present keys, revocations and time.
func (s *server) unrevoked(c *call) (err error) {
	if c.public {
		return nil
	}
	c.who, err = Holder(c.token, s.Store.Head(), s.Tokens)
	if errors.Is(err, identity.ErrKeyUnreadable) && c.who.Role != "" && c.Pattern == "GET /v1/status" {
		err = nil // It changes nothing, and is how an operator learns of this.
	}
	if err = cmp.Or(err, identity.CheckExpiry(c.token, s.Cluster.Now())); err != nil {
		return refuse(http.StatusUnauthorized, "%v", err)
	}
	if s.Store.Head().IsRevoked(c.who) {
		return refuse(http.StatusUnauthorized, "the token of %s %q is revoked", c.who.Role, c.who.Name)
	}
	return nil
}

// barrierTimeout outlasts an election, and still lets a reader move on quickly.
const barrierTimeout = 1500 * time.Millisecond

func (s *server) barrier(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	if s.Cluster.Barrier(ctx) != nil {
		return unavailable("this aggregator has not caught up in time: its disk is slow, or it cannot reach a majority")
	}
	return nil
}

// catchUp passes a barrier, which may bring news of the caller's revocation.
func (s *server) catchUp(c *call) error {
	if err := s.barrier(c.Context()); err != nil {
		return err
	}
	return s.unrevoked(c)
}

const submitTimeout = 5 * time.Second

// submit commits an operator's command. Its route has passed a barrier, so a
// 503 tells the client that nothing was sent, and a 504 that something was.
func (s *server) submit(c *call, command state.Command) ([]byte, error) {
	ctx, cancel := context.WithTimeout(c.Context(), submitTimeout)
	defer cancel()
	result, err := s.Cluster.Submit(ctx, command)
	if err == nil {
		err = s.Cluster.Barrier(ctx) // So that the answer, read here, shows the change.
	}
	if err != nil && !isRefusal(err) {
		return nil, unconfirmed(err)
	}
	return result, err
}

// mark says who is acting, and when.
func (s *server) mark(c *call, reason string) state.Mark {
	return state.Mark{By: c.who.Name, AtMS: s.Cluster.Now().UnixMilli(), Reason: reason}
}
