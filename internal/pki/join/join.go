// Package join gets a collector its certificates from the cluster: the first for a join token, and later ones for its pinned key.
//
// Both are one exchange on a connection of its own: an [identity.Request] and an [Answer], each in JSON.
// To repeat a request is harmless, so a lost answer needs no other cure.
package join

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/clock"
)

const (
	// Protocol is the ALPN name of the exchange.
	Protocol = "quorvet-join/1"
	// Timeout is how long either side gives it.
	Timeout = 20 * time.Second

	dialTimeout = 3 * time.Second
	maxAnswer   = 1 << 20
	// After all aggregators have failed, the pause doubles from the first of these to the second.
	shortestPause, longestPause = time.Second, 30 * time.Second
)

// An Answer has a certificate, or says why not.
type Answer struct {
	Chain   [][]byte       `json:"chain,omitempty"`
	Cluster folder.Cluster `json:"cluster,omitzero"`
	Error   string         `json:"error,omitempty"`
	// Final says that every aggregator would give this Error.
	Final bool `json:"final,omitempty"`
}

// ErrRefused marks an answer that is Final.
var ErrRefused = errors.New("the cluster refused")

// A Client acts for the collector that has a folder.
type Client struct {
	Dir    string
	Logger *slog.Logger
	// Dial is a [net.Dialer]'s DialContext.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Recall, if set, tells the credentials that Renew loads which aggregators were removed since ca.pem was written.
	Recall func(*identity.Credentials) error
}

// Join makes the folder that of the token's collector. It tries until it is in, is refused, or ctx ends.
// It does nothing if the folder has joined with this token or a later one. With no token, it finishes a join that was interrupted.
func (c Client) Join(ctx context.Context, token string) error {
	joining, err := folder.BeginJoin(c.Dir, token)
	if joining == nil {
		return err
	}
	addresses := joining.Token.Addresses
	var known folder.Layout
	for _, address := range addresses {
		known = append(known, folder.Member{Index: -1, Address: address}) // A token has no indexes, and a collector needs none.
	}
	var failure error
	for pause := shortestPause; ; pause = min(2*pause, longestPause) {
		switch r := c.askAround(ctx, joining.Applicant, shuffled(addresses), known, false); {
		case r.granted != nil:
			c.Logger.Info("joined the cluster", "collector", joining.Token.Collector, "cluster", r.granted.cluster.ID)
			return joining.Finish(r.granted.cert, r.granted.cluster)
		case r.refusal != nil && len(r.refusers) >= min(2, len(addresses)):
			return errors.Join(r.refusal, joining.Abandon())
		case r.refusal != nil:
			failure = errors.New("only one aggregator answers, which says that " + r.refusal.Error())
		case ctx.Err() == nil || failure == nil:
			failure = r.failure
		}
		c.Logger.Warn("cannot join yet", "collector", joining.Token.Collector, "error", failure)
		if err := clock.Sleep(ctx, about(pause)); err != nil {
			return fmt.Errorf("not joined yet, so run this again: %w: %w", failure, err)
		}
	}
}

// ask returns one aggregator's reply. With ErrRefused, that has no certificate.
func (c Client) ask(ctx context.Context, address string, applicant *identity.Applicant) (reply, error) {
	answer, by, err := c.exchange(ctx, address, applicant)
	got := reply{by: by, cluster: answer.Cluster}
	switch {
	case err != nil:
	case answer.Final:
		return got, fmt.Errorf("%w: %s", ErrRefused, answer.Error)
	case answer.Error != "":
		err = errors.New(answer.Error)
	default:
		got.cert, got.expires, err = applicant.Accept(answer.Chain)
		err = cmp.Or(err, answer.Cluster.Check())
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", address, err)
	}
	return got, err
}

func (c Client) exchange(ctx context.Context, address string, applicant *identity.Applicant) (answer Answer, by principal.Identity, _ error) {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	dialling, stop := context.WithTimeout(ctx, dialTimeout)
	defer stop()
	socket, err := c.Dial(dialling, "tcp", address)
	if err != nil {
		return answer, by, err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	conn := tls.Client(socket, applicant.ClientTLS(Protocol))
	if err := conn.Handshake(); err != nil {
		if remote, ok := errors.AsType[*net.OpError](err); ok && remote.Op == "remote error" {
			err = fmt.Errorf("turned away, as happens while the cluster starts, is busy or has no leader: %w", err)
		} else if _, foreign := errors.AsType[x509.UnknownAuthorityError](err); foreign {
			err = fmt.Errorf("another cluster answers there, as happens if init was run again: %w", err)
		}
		return answer, by, err
	}
	by, _ = identity.Peer(conn.ConnectionState()) // The handshake has checked it.
	request, err := applicant.Request(conn.ConnectionState())
	if err == nil {
		err = json.NewEncoder(conn).Encode(request)
	}
	if err == nil {
		err = json.NewDecoder(io.LimitReader(conn, maxAnswer)).Decode(&answer)
	}
	return answer, by, err
}

func shuffled(addresses []string) (order []string) {
	for _, i := range rand.Perm(len(addresses)) {
		order = append(order, addresses[i])
	}
	return order
}

// about keeps a fleet from acting in step.
func about(d time.Duration) time.Duration { return d/2 + rand.N(d) }
