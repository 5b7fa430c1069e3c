package folder

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/identity"
)

// Client is what a program needs to call a cluster.
type Client struct {
	Addresses []string
	CA        []byte
	Token     string
}

// LoadClient reads cluster.json, ca.pem and the token of a reader or operator.
func LoadClient(dir string, role principal.Role) (*Client, error) {
	cluster, err := LoadCluster(dir)
	if err != nil {
		return nil, err
	}
	ca, err := ReadText(filepath.Join(dir, identity.CAFile))
	if err != nil {
		return nil, err
	}
	token, err := ReadToken(filepath.Join(dir, TokenFile(role)))
	if err != nil {
		return nil, err
	}
	return &Client{cluster.ReplicaAddresses(), ca, token}, nil
}

// TokenFile returns the name of the token that Init issues for a role.
func TokenFile(role principal.Role) string { return string(role) + ".token" }

// ReadToken reads a file that holds one token.
func ReadToken(path string) (string, error) {
	text, err := ReadText(path)
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(string(text))
	switch {
	case token == "":
		return "", fmt.Errorf("%s holds no token", path)
	case strings.ContainsAny(token, "\r\n\x00"):
		return "", fmt.Errorf("%s holds more than a token, which is one line of text", path)
	}
	return token, nil
}

// ReadText reads a file that people edit or paste: UTF-8, unless a byte order mark says otherwise.
func ReadText(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err == nil {
		data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	}
	return data, err
}
