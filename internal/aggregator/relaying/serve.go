package relaying

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/listener"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/relays"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
)

const (
	// mostHeld has room for the versions of 40,000 streams.
	mostHeld = 1 << 20
	// exchangeTimeout is for a request's body, and again for its answer.
	exchangeTimeout = 20 * time.Second
	// nodeCost is the price of an answer in processor time, for each of the relay's nodes. One that takes longer is charged more.
	nodeCost = 50 * time.Microsecond
)

// A Server answers at wire.RelayDutyPath.
type Server struct {
	Head func() *state.Head
	// Ready reports whether this replica has caught up, and is not cut off.
	Ready     func() bool
	Revoked   func(principal.Identity) bool
	Directory *Directory
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(exchangeTimeout))
	_ = control.SetWriteDeadline(time.Now().Add(2 * exchangeTimeout))
	body, refusal := s.answer(w, r)
	if refusal != nil {
		w.Header().Set("Connection", "close") // That brings a caller in a loop under the limit on connections.
		http.Error(w, refusal.Reason, refusal.Code)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(body) // The relay asks again.
}

func (s *Server) answer(w http.ResponseWriter, r *http.Request) (body []byte, _ *wire.Refusal) {
	who, _ := identity.Peer(*r.TLS)
	name, isRelay := relays.HeldBy(who.Name)
	if !isRelay || who.Role != principal.Collector {
		return nil, wire.Refuse(0, http.StatusUnauthorized, "present a relay's certificate")
	}
	if !s.Ready() {
		return nil, wire.Refuse(0, http.StatusServiceUnavailable, "this aggregator is starting, or cut off")
	}
	head := s.Head()
	relay := head.Relays.Table.Named(name)
	if s.Revoked(who) {
		return nil, wire.Refuse(0, http.StatusForbidden, "relay %q is revoked", name)
	}
	if relay == nil { // It is told that it has no nodes. After a refusal it would go on with its last, and have them polled for good.
		relay = &relays.Relay{Name: name}
	}
	var held []uint64
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, mostHeld)).Decode(&held); err != nil {
		return nil, wire.Refuse(0, http.StatusBadRequest, "%v", err)
	}
	if err := listener.Compute(r.Context(), time.Duration(len(relay.Nodes))*nodeCost, func() {
		body, _ = json.Marshal(s.Directory.Duty(head, relay, held)) // It is plain data.
	}); err != nil {
		return nil, wire.Refuse(0, http.StatusTooManyRequests, "%v", err)
	}
	return body, nil
}

// NotListed refuses a relay that the table lacks.
func NotListed(name string) error {
	return state.Refusal(fmt.Sprintf("there is no relay %q: check the name, or list it first with `quorvet relays set`", name))
}
