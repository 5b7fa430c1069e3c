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
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/pki/join"
)

// joinOnlyTimeout is how long --join-only waits for the cluster. A collector that is to run waits for ever.
const joinOnlyTimeout = time.Minute

type joinFlags struct {
	Join     string `placeholder:"TOKEN" env:"QUORVET_JOIN_TOKEN" help:"Make a key, and join with a token from admin join-token. A folder that has used this token carries on."`
	JoinFile string `placeholder:"FILE" help:"Read that token from a file, which may be deleted after the join."`
	JoinOnly bool   `help:"Join or renew the certificate, and exit."`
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
	if err := client.Join(ctx, token); err != nil {
		return nil, err
	}
	self, err := folder.LoadCollector(client.Dir)
	if files, _ := os.ReadDir(client.Dir); err != nil && len(files) == 0 {
		err = fmt.Errorf("%w, and %w", unread, err)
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
		fmt.Printf("Collector %s has a certificate until %s.\n", self.Name, self.Credentials.Expires().UTC().Format(time.RFC3339))
	}
	return err
}
