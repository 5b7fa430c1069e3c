package identity

import (
	"crypto/tls"
	"errors"

	"github.com/quorvet/quorvet/internal/model/principal"
)

// RelayTLS returns a relay's configuration for the collectors that dial it. They are checked as by an aggregator, with Pinned and Ended.
func (c *Credentials) RelayTLS(protocol string) *tls.Config {
	config := c.ServerTLS(protocol)
	config.ClientAuth, config.DynamicRecordSizingDisabled = tls.RequireAnyClientCert, true
	return config
}

// ToRelayTLS returns a collector's configuration for dialling the relay that has some name and pin.
// The dates of its certificate do not count: the pin says whether the key is current, and a relay must outlast an outage of the cluster.
func (c *Credentials) ToRelayTLS(protocol, holder string, pin principal.Pin) *tls.Config {
	config := c.ClientTLS("")
	config.NextProtos = []string{protocol}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		claim, err := c.verifyJoined(state.PeerCertificates)
		if err != nil || claim.Collector != holder || claim.pin != pin {
			return errors.New("the server does not have the key with which " + holder + " last joined")
		}
		return nil
	}
	return config
}
