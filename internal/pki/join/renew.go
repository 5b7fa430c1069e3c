package join

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/clock"
)

const (
	// renewWithin leaves more than a week of attempts before the shipped alert on expiry fires.
	renewWithin = identity.JoinedValidity / 2
	checkEvery  = time.Hour
	// longestRenewalPause is longer than longestPause, since a collector that was revoked asks for ever.
	longestRenewalPause = 5 * time.Minute
)

// due reports whether a certificate is one that the cluster renews, and is half spent.
func due(credentials *identity.Credentials) bool {
	return credentials.Joined() && time.Until(credentials.Expires()) < renewWithin
}

// Renew gets a new certificate for the folder's key.
func (c Client) Renew(ctx context.Context) error {
	credentials, err := identity.Load(c.Dir)
	if err == nil && c.Recall != nil {
		err = c.Recall(credentials)
	}
	if err != nil {
		return err
	}
	return c.renew(ctx, credentials, nil, false)
}

// renew asks the preferred aggregators, and then the folder's, once each. A running collector's credentials know which were removed.
func (c Client) renew(ctx context.Context, credentials *identity.Credentials, preferred []string, rejected bool) error {
	listed, err := folder.LoadCluster(c.Dir)
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(shuffled(listed.Addresses()), func(address string) bool { return slices.Contains(preferred, address) })
	r := c.askAround(ctx, credentials.Applicant(), slices.Concat(preferred, others), listed.Aggregators, rejected)
	if r.granted == nil {
		return cmp.Or(r.refusal, r.failure)
	}
	return folder.SaveRenewal(c.Dir, r.granted.cert, r.granted.cluster)
}

// A Link is a running collector's uplink.
type Link interface {
	// Addresses lists the aggregators, with those that it reports to first.
	Addresses() []string
	// Rejected receives when an aggregator has turned the certificate down.
	Rejected() <-chan struct{}
}

// KeepRenewed renews the folder's certificate until ctx ends, whenever it is due or rejected. The latter
// covers a wrong clock here, and a cluster that has lost the pin. credentials must have been loaded from the folder.
func (c Client) KeepRenewed(ctx context.Context, credentials *identity.Credentials, link Link) {
	pause := shortestPause
	for rejected := false; ctx.Err() == nil; {
		if due(credentials) || rejected && credentials.Joined() {
			err := c.renew(ctx, credentials, link.Addresses(), rejected)
			if err == nil {
				c.Logger.Info("renewed the certificate", "expires", credentials.Expires())
			} else if ctx.Err() == nil {
				c.Logger.Warn("cannot renew the certificate", "expires", credentials.Expires(), "error", err)
			}
			_ = clock.Sleep(ctx, about(pause)) // The loop ends with ctx.
			if pause = min(2*pause, longestRenewalPause); err != nil {
				continue
			}
		}
		select {
		case <-ctx.Done():
		case <-link.Rejected():
			rejected = true
		case <-time.After(about(checkEvery)):
			rejected, pause = false, shortestPause
		}
	}
}
