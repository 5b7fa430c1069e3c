package uplink

import "strings"

// Addresses lists the aggregators that the collector knows, in order of preference.
func (u *Uplink) Addresses() (addresses []string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, r := range u.routes {
		addresses = append(addresses, r.address)
	}
	return addresses
}

// Rejected tells whoever is waiting that an aggregator has turned down the collector's certificate.
func (u *Uplink) Rejected() <-chan struct{} { return u.rejected }

func (u *Uplink) noteRejection(err error) {
	if strings.HasSuffix(err.Error(), "remote error: tls: bad certificate") { // crypto/tls exports no type for a peer's alert.
		select {
		case u.rejected <- struct{}{}:
		default: // The next dial will say so again.
		}
	}
}
