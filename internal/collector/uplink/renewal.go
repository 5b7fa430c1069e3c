package uplink

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// Addresses lists the aggregators that the collector knows, in order of preference. Those that one aggregator has left out come last.
func (u *Uplink) Addresses() (addresses []string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, r := range u.routes {
		if r != u.search.route {
			addresses = append(addresses, r.address)
		}
	}
	for _, k := range u.search.known {
		if !slices.Contains(addresses, k.address) {
			addresses = append(addresses, k.address)
		}
	}
	return addresses
}

// Rejected tells whoever is waiting that an aggregator has turned down the collector's certificate.
func (u *Uplink) Rejected() <-chan struct{} { return u.rejected }

func (u *Uplink) noteRejection(r *route, err error) {
	rejected := strings.HasSuffix(err.Error(), "remote error: tls: bad certificate") // crypto/tls exports no type for a peer's alert.
	if refusal, refused := errors.AsType[*wire.Refusal](err); rejected || refused && refusal.Code == http.StatusForbidden {
		u.mu.Lock()
		// One aggregator may only be behind.
		u.disowned = !slices.ContainsFunc(u.routes, func(other *route) bool { return other != r && other.link != nil })
		u.mu.Unlock()
	}
	if rejected {
		select {
		case u.rejected <- struct{}{}:
		default: // The next dial will say so again.
		}
	}
}
