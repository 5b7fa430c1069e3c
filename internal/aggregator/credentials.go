package aggregator

import (
	"context"
	"crypto/x509"
	"errors"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// With a certificate that has expired, an aggregator looks dead to its peers, and no client can ask it why. Only the logs can tell.

// complainEvery is as often as recovery says that it waits, since that advice is then misleading.
const complainEvery = 5 * time.Second

// watchCredentials logs each spell in which the tokens' key file cannot be used, and that the certificate has expired.
func (s *node) watchCredentials(ctx context.Context) {
	expired := rate.Sometimes{Interval: complainEvery}
	for told := false; clock.Tick(ctx, pulse) == nil; {
		_, err := s.Folder.Tokens.Check()
		if err != nil && !told {
			s.Logger.Error("copy token.key to this aggregator again", "error", err)
		}
		told = err != nil
		if end := s.Folder.Credentials.Expires(); time.Now().After(end) {
			expired.Do(func() {
				s.Logger.Error("this aggregator's certificate has expired, or its clock is wrong: run `quorvet admin renew`, and copy key.pem and cert.pem here", "expired", end)
			})
		}
	}
}

// explainHandshake logs a peer's certificate that is not valid at this machine's time.
func (s *node) explainHandshake(m raftlog.Member, err error) {
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
		s.outdated.Do(func() {
			s.Logger.Error("another aggregator's certificate is out of date, or this machine's clock is wrong: see to that, and do not vouch", "peer", m.ID-1, "error", err)
		})
	}
	if strings.HasSuffix(err.Error(), "no application protocol") { // crypto/tls exports no type for a peer's alert.
		s.outdated.Do(func() {
			s.Logger.Error("another aggregator runs a different release: stop all aggregators, and start them all with one program", "peer", m.ID-1)
		})
	}
}
