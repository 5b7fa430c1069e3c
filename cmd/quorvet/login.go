package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/oauth2"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/durable"
)

type signOnCommands struct {
	Login  loginCommand  `cmd:"" help:"Sign in with your company's account. The browser can be on another machine."`
	Logout logoutCommand `cmd:"" help:"End the session that login began."`
}

type loginCommand struct {
	Cluster clusterFlags `embed:""`
}

func (loginCommand) Help() string {
	return `The folder needs only cluster.json and ca.pem. The session is saved in your own configuration
folder. Commands then use it in place of the folder's tokens, unless you give --token-file or QUORVET_TOKEN.

Example:

	quorvet login fleet`
}

func (c loginCommand) Run(ctx context.Context, logger *slog.Logger) error {
	config, path, err := c.Cluster.locateSession(logger)
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o700)
	}
	if err != nil {
		return err
	}
	cluster, err := client.New(config)
	if err != nil {
		return err
	}
	session, err := signIn(ctx, cluster)
	if err != nil {
		return err
	}
	_ = endSaved(ctx, config, path) // If there is an earlier one and it cannot be ended, it expires.
	if err := durable.Replace(path, 0o600, durable.Bytes([]byte(session.Token+"\n"))); err != nil {
		return err
	}
	fmt.Printf("Signed in as %s, %s, until %s. The session is in %s.\n", session.Name, session.Role, session.Expires.Format(time.RFC3339), path)
	return nil
}

// signIn has a person carry a link to any browser, and the provider's answer back.
func signIn(ctx context.Context, cluster *client.Client) (none client.Session, _ error) {
	verifier := oauth2.GenerateVerifier()
	begun, err := cluster.BeginSignIn(ctx, oauth2.S256ChallengeFromVerifier(verifier))
	if err != nil {
		return none, err
	}
	fmt.Fprintf(os.Stderr, "Open this link in a browser, on any machine:\n\n  %s\n\nIt leads to a page that shows a code. If that page does not load, its address will do.\n", begun.URL)
	pasted := prompt(ctx, "Paste the code: ")
	pasted, _, _ = strings.Cut(pasted[strings.Index(pasted, "?")+1:], "#")
	answer, _ := url.ParseQuery(pasted) // What cannot be read counts as missing.
	switch {
	case answer.Has("error"):
		return none, fmt.Errorf("the provider refused: %q", cmp.Or(answer.Get("error_description"), answer.Get("error")))
	case !answer.Has("code") || !answer.Has("state"):
		return none, errors.New("no whole code was pasted: it looks like code=...&state=..., on one line")
	}
	return cluster.SignIn(ctx, client.SignIn{Console: begun.Console, Code: answer.Get("code"), State: answer.Get("state"), Verifier: verifier})
}

type logoutCommand struct {
	Cluster clusterFlags `embed:""`
}

func (logoutCommand) Help() string {
	return `Example:

	quorvet logout fleet`
}

func (c logoutCommand) Run(ctx context.Context, logger *slog.Logger) error {
	config, path, err := c.Cluster.locateSession(logger)
	if err != nil {
		return err
	}
	failed := endSaved(ctx, config, path)
	switch err := os.Remove(path); {
	case errors.Is(err, fs.ErrNotExist):
		fmt.Println("You were not signed in.")
	case err != nil:
		return errors.Join(err, failed)
	case failed != nil:
		return fmt.Errorf("the session is gone from this machine, but any copy of it works until it expires: %w", failed)
	default:
		fmt.Println("Signed out.")
	}
	return nil
}

// endSaved has the cluster end the session in a file, unless it is over already.
func endSaved(ctx context.Context, config client.Config, path string) (err error) {
	if config.Token, err = folder.ReadToken(path); err != nil {
		return err
	}
	cluster, err := client.New(config)
	if err == nil {
		err = cluster.SignOut(ctx)
	}
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == http.StatusUnauthorized {
		return nil
	}
	return err
}

func (f clusterFlags) locateSession(logger *slog.Logger) (config client.Config, path string, err error) {
	if config, err = f.withDir().locate(logger); err == nil {
		path, err = sessionPath(config.CA)
	}
	return config, path, err
}

// sessionPath is in the user's own folder, since colleagues may share the cluster's. The authority's key tells clusters apart.
func sessionPath(ca []byte) (string, error) {
	authority, err := identity.ParseCertificate(ca)
	if err != nil {
		return "", fmt.Errorf("%s: %w", identity.CAFile, err)
	}
	dir, err := os.UserConfigDir()
	return filepath.Join(dir, "quorvet", fmt.Sprintf("%.8x.session", sha256.Sum256(authority.RawSubjectPublicKeyInfo))), err
}

// savedSession returns the file that login saved for a cluster, if there is one.
func savedSession(ca []byte) (path string, found bool) {
	path, err := sessionPath(ca)
	if err == nil {
		_, err = os.Lstat(path)
	}
	return path, err == nil
}
