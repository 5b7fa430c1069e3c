package client

import (
	"context"
	"encoding/json"
	"iter"
	"net/http"
	"net/url"
	"time"
)

// SignOn says how to sign in through the cluster's OpenID Connect provider.
type SignOn struct {
	// Consoles are the addresses to which the provider can send a browser back. There is none if sign-on is not set up.
	Consoles []string `json:"consoles"`
	// URL is where to sign in, and Console where that leads. Both are given only for a challenge.
	URL     string `json:"url,omitempty"`
	Console string `json:"console,omitempty"`
}

// SignIn finishes a sign-in.
type SignIn struct {
	Console string `json:"console"`
	// Code and State are what the provider added to the console's address.
	Code  string `json:"code"`
	State string `json:"state"`
	// Verifier is the secret behind the challenge.
	Verifier string `json:"verifier"`
}

// Session is one sign-in of a person.
type Session struct {
	Identity
	Began time.Time `json:"began"`
	// Token is for Config.Token. It is given once, to whoever signed in.
	Token string `json:"token,omitempty"`
}

// SessionsEnd says whose sessions to end: one person's, or everybody's.
type SessionsEnd struct {
	Name      string `json:"name,omitempty"`
	Everybody bool   `json:"everybody,omitempty"`
	Reason    string `json:"reason,omitempty"`
}

// BeginSignIn takes the S256 challenge of a new verifier, as in RFC 7636. It needs no token.
func (c *Client) BeginSignIn(ctx context.Context, challenge string) (SignOn, error) {
	return get[SignOn](ctx, c, "/v1/sign-on?challenge="+url.QueryEscape(challenge))
}

// SignIn opens a session. It needs no token.
func (c *Client) SignIn(ctx context.Context, proof SignIn) (Session, error) {
	body, _ := json.Marshal(proof) // This type always encodes.
	return decode[Session](c.postOnce(ctx, "/v1/sign-on", body))
}

// SignOut ends the session whose token the client holds.
func (c *Client) SignOut(ctx context.Context) error {
	_, err := c.postOnce(ctx, "/v1/sign-out", nil)
	return err
}

// postOnce sends a change that needs no position. It reads first all the same, since only a read looks past a silent replica.
func (c *Client) postOnce(ctx context.Context, path string, body []byte) ([]byte, error) {
	if _, err := c.read(ctx, "/v1/sign-on", 0); err != nil {
		return nil, err
	}
	return c.write(ctx, request{method: http.MethodPost, path: path, body: body})
}

// Sessions yields the open sessions, newest first.
func (c *Client) Sessions(ctx context.Context) iter.Seq2[Session, error] {
	return list[Session](ctx, c, "/v1/sessions", nil)
}

// EndSessions ends open sessions. Their holders can sign in again, if the provider lets them.
func (c *Client) EndSessions(ctx context.Context, whose SessionsEnd) error {
	_, err := post[struct{}](ctx, c, "/v1/sessions/end", whose)
	return err
}
