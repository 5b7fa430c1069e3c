package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
)

// clusterFlags say how to reach a running cluster. Embed them after a command's own arguments.
type clusterFlags struct {
	Dir         string `arg:"" optional:"" env:"QUORVET_DIR" help:"The folder that init made, or a copy of its cluster.json, ca.pem and token. By default, the current one."`
	remoteFlags `embed:""`
}

type remoteFlags struct {
	Aggregators []string `group:"Cluster, in place of DIR" env:"QUORVET_AGGREGATORS" placeholder:"HOST:PORT" help:"The aggregators to ask."`
	CA          string   `group:"Cluster, in place of DIR" env:"QUORVET_CA" name:"ca" placeholder:"FILE" help:"The cluster's ca.pem."`
	TokenFile   string   `group:"Cluster, in place of DIR" env:"QUORVET_TOKEN_FILE" placeholder:"FILE" help:"A file with your token. Or put the token itself in QUORVET_TOKEN."`
}

// connect returns a client. Flags and the environment override what DIR holds;
// role only chooses which of its tokens is read.
func (f clusterFlags) connect(role principal.Role, logger *slog.Logger) (*client.Client, error) {
	f = f.withDir()
	config, err := f.locate(logger)
	if err != nil {
		return nil, err
	}
	if config.Token, err = f.credential(role, config.CA); err != nil {
		return nil, err
	}
	return client.New(config)
}

// withDir takes the current folder if it is a cluster's, and none was named.
func (f clusterFlags) withDir() clusterFlags {
	if _, err := folder.LoadCluster("."); f.Dir == "" && err == nil {
		f.Dir = "."
	}
	return f
}

// locate returns all of a client's configuration but its token.
func (f clusterFlags) locate(logger *slog.Logger) (config client.Config, err error) {
	config = client.Config{Addresses: f.Aggregators, Logger: logger}
	if f.Dir == "" && (len(f.Aggregators) == 0 || f.CA == "") {
		return config, errors.New("name the cluster's folder (or set QUORVET_DIR), or give --aggregators, --ca and --token-file")
	}
	if len(config.Addresses) == 0 {
		cluster, err := folder.LoadCluster(f.Dir)
		if _, missing := os.Stat(f.Dir); err != nil && missing != nil {
			return config, fmt.Errorf("there is no folder %q: the cluster's folder comes last, after the command's own arguments", f.Dir)
		}
		if err != nil {
			return config, err
		}
		config.Addresses = cluster.ReplicaAddresses()
	}
	config.CA, err = folder.ReadText(cmp.Or(f.CA, filepath.Join(f.Dir, identity.CAFile)))
	return config, err
}

// credential prefers a token that was given, then the session that login saved, then DIR's tokens.
// Whoever has signed in never falls back to those, which may allow more, and are recorded under another name.
func (f clusterFlags) credential(role principal.Role, ca []byte) (string, error) {
	path, signedIn := savedSession(ca)
	if !signedIn || f.TokenFile != "" || os.Getenv("QUORVET_TOKEN") != "" {
		return f.token(role)
	}
	const advice = "run `quorvet login`, or `quorvet logout` to use the folder's tokens"
	session, err := folder.ReadToken(path)
	if err != nil {
		return "", fmt.Errorf("your session cannot be read (%w): %s", err, advice)
	}
	if identity.CheckExpiry(session, time.Now()) != nil {
		return "", errors.New("your session has expired: " + advice)
	}
	return session, nil
}

func (f clusterFlags) token(role principal.Role) (string, error) {
	if token := os.Getenv("QUORVET_TOKEN"); f.TokenFile == "" && token != "" {
		return strings.TrimSpace(token), nil
	}
	if f.TokenFile == "" && f.Dir == "" {
		return "", errors.New("give --token-file, or set QUORVET_TOKEN, or run `quorvet login`")
	}
	token, err := folder.ReadToken(cmp.Or(f.TokenFile, f.tokenPath(role)))
	if errors.Is(err, fs.ErrNotExist) && f.TokenFile == "" {
		return "", fmt.Errorf("%s has no %s.token: give --token-file, or set QUORVET_TOKEN, or run `quorvet login`", f.Dir, role)
	}
	return token, err
}

// tokenPath returns the least of DIR's tokens that will do for a role.
func (f clusterFlags) tokenPath(role principal.Role) (path string) {
	for _, held := range principal.TokenRoles {
		path = filepath.Join(f.Dir, folder.TokenFile(held))
		if _, err := os.Stat(path); held.Includes(role) && !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return path
}

// highestRole is for commands that show more to an operator, if DIR has such a token.
func (f clusterFlags) highestRole() principal.Role {
	if _, err := os.Stat(f.tokenPath(principal.Operator)); err != nil {
		return principal.Reader
	}
	return principal.Operator
}
