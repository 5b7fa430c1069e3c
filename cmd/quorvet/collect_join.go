package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/quorvet/quorvet/internal/collector"
	"github.com/quorvet/quorvet/internal/model/relays"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/pki/join"
)

// joinOnlyTimeout is how long --join-only waits for the cluster. A collector that is to run waits for ever.
const joinOnlyTimeout = time.Minute

type joinFlags struct {
	Join     string `placeholder:"TOKEN" env:"QUORVET_JOIN_TOKEN" help:"Make a key, and join with a token from admin join-token, or from relays token. A folder that has used this token carries on."`
	JoinFile string `placeholder:"FILE" help:"Read that token from a file, which may be deleted after the join."`
	JoinOnly bool   `help:"Join or renew the certificate, and exit."`

	asRelay bool
}

// check refuses the other program's token or folder.
func (f joinFlags) check(holder string) error {
	switch name, isRelay := relays.HeldBy(holder); {
	case isRelay && !f.asRelay:
		return fmt.Errorf("that is the token or the folder of relay %s: run it with `quorvet relay`", name)
	case !isRelay && f.asRelay:
		return fmt.Errorf("that is the token or the folder of collector %s: a relay needs a token from `quorvet relays token`, and a folder of its own", name)
	}
	return nil
}

// load returns the collector's folder, once it has used any token.
func (f joinFlags) load(ctx context.Context, client join.Client) (*folder.Collector, error) {
	token, unread := f.Join, errors.New("no join token was given")
	if f.JoinFile != "" {
		text, err := folder.ReadText(f.JoinFile)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		token, unread = cmp.Or(string(text), token), cmp.Or(err, unread)
	}
	if parsed, err := identity.ParseJoinToken(token); err == nil && f.check(parsed.Collector) != nil { // To use it would end the other's key.
		return nil, f.check(parsed.Collector)
	}
	if err := client.Join(ctx, token); err != nil {
		return nil, err
	}
	self, err := folder.LoadCollector(client.Dir)
	if files, _ := os.ReadDir(client.Dir); err != nil && len(files) == 0 {
		err = fmt.Errorf("%w, and %w", unread, err)
	}
	if err == nil {
		err = f.check(self.Name)
	}
	return self, err
}

func (f joinFlags) joinAndExit(ctx context.Context, client join.Client, data string) error {
	client.Recall = func(credentials *identity.Credentials) error { return collector.RecallDistrust(data, credentials) }
	ctx, cancel := context.WithTimeout(ctx, joinOnlyTimeout)
	defer cancel()
	self, err := f.load(ctx, client)
	if err == nil && self.Credentials.Joined() { // Only the cluster can say whether the key still counts.
		err = client.Renew(ctx)
	}
	if err == nil {
		holder := "Collector " + self.Name
		if name, isRelay := relays.HeldBy(self.Name); isRelay {
			holder = "Relay " + name
		}
		fmt.Printf("%s has a certificate until %s.\n", holder, self.Credentials.Expires().UTC().Format(time.RFC3339))
	}
	return err
}
