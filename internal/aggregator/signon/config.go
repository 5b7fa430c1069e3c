package signon

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"path/filepath"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
)

// config is the file that docs/roles.md describes.
type config struct {
	Issuer       string `yaml:"issuer"`
	ClientID     string `yaml:"client_id"`
	ClientSecret string `yaml:"client_secret"`
	// CA is a file with the provider's authority, which then replaces the machine's.
	CA string `yaml:"ca"`
	// Consoles are the redirect URIs that the provider knows.
	Consoles []string `yaml:"consoles"`
	// Roles lists the groups that give each role.
	Roles       map[principal.Role][]string `yaml:"roles"`
	NameClaim   string                      `yaml:"name_claim"`
	GroupsClaim string                      `yaml:"groups_claim"`
	Scopes      []string                    `yaml:"scopes"`
	ValidFor    time.Duration               `yaml:"valid_for"`
}

// A session with no refresh token outlives its holder's removal at the provider, so it may not be very long.
const longestSession = 7 * 24 * time.Hour

// Load reads the settings. It does not contact the provider, so an aggregator starts without it.
func Load(path string) (*Provider, error) {
	text, err := folder.ReadText(path)
	if err != nil {
		return nil, err
	}
	settings, err := parse(text)
	var roots *x509.CertPool
	if err == nil && settings.CA != "" {
		roots, err = readRoots(filepath.Dir(path), settings.CA)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return newProvider(settings, roots), nil
}

func parse(text []byte) (config, error) {
	c := config{NameClaim: "email", GroupsClaim: "groups", ValidFor: 12 * time.Hour}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(&c); err != nil && !errors.Is(err, io.EOF) {
		return c, err
	}
	return c, c.check()
}

func (c config) check() error {
	switch {
	case !isSecure(c.Issuer):
		return fmt.Errorf("issuer must be a URL that begins with https://, not %q", c.Issuer)
	case c.ClientID == "":
		return errors.New("client_id is missing")
	case len(c.Consoles) == 0:
		return errors.New("consoles must list the console's addresses, such as [https://quorvet.example.com:7400/]")
	case len(c.Roles) == 0:
		return errors.New("roles must list groups for at least one role, such as {operator: [noc-admins]}")
	case c.NameClaim == "" || c.GroupsClaim == "":
		return errors.New("name_claim and groups_claim cannot be empty")
	case c.ValidFor < time.Second || c.ValidFor > longestSession:
		return fmt.Errorf("valid_for must be from 1s to %.0fh", longestSession.Hours())
	}
	for _, console := range c.Consoles {
		if u, err := url.Parse(console); err != nil || u.Host == "" || console != "https://"+u.Host && console != "https://"+u.Host+"/" {
			return fmt.Errorf("a console's address is https://HOST:PORT/ with no path, not %q", console)
		}
	}
	for role := range c.Roles {
		if !role.Includes(principal.Reader) {
			return fmt.Errorf("%q is no role: the roles are %v, each with a list of groups", role, principal.TokenRoles)
		}
	}
	return nil
}

// isSecure reports whether what is sent to a URL is encrypted, or cannot leave this machine.
func isSecure(address string) bool {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" {
		return false
	}
	return u.Scheme == "https" || u.Scheme == "http" && (u.Hostname() == "localhost" || net.ParseIP(u.Hostname()).IsLoopback())
}

func readRoots(dir, path string) (*x509.CertPool, error) {
	if !filepath.IsAbs(path) {
		path = filepath.Join(dir, path)
	}
	text, err := folder.ReadText(path)
	roots := x509.NewCertPool()
	if err == nil && !roots.AppendCertsFromPEM(text) {
		err = fmt.Errorf("%s holds no PEM certificate", path)
	}
	return roots, err
}
