// Package signon asks an OpenID Connect provider who a person is, and gives them a role by their groups.
//
// It runs the authorization code flow, and remembers nothing of a sign-in that is under way. So strangers
// cannot fill an aggregator's memory, and one aggregator can finish what another began:
//
//  1. The caller, a browser's tab or `quorvet login`, draws a secret verifier, and sends its digest, the challenge (RFC 7636).
//  2. Begin returns the provider's URL. Its state and nonce are digests of the challenge.
//  3. The provider sends the browser back to a console, with a code and the state.
//  4. The caller gives those to Finish, with the verifier. Without that, the code is of no use.
package signon

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/sync/semaphore"

	"github.com/quorvet/quorvet/client"
)

const (
	// patience is all the time that the provider gets in one step. The console waits 8 s for an answer.
	patience = 5 * time.Second
	// refreshPatience is longer, since no request waits that long for it, and its answer may hold the only refresh token that still works.
	refreshPatience = 30 * time.Second
	// mostAtOnce bounds the requests that strangers can have an aggregator make of the provider.
	mostAtOnce = 16
	// rediscoverAfter is how long the provider's endpoints and keys are kept.
	rediscoverAfter = 10 * time.Minute
)

// ErrUnreachable says that the same step may be tried again, here or at another aggregator. After any other error, start again.
var ErrUnreachable = errors.New("the sign-on provider cannot be used just now, but tokens and open sessions still work")

// ErrInterrupted says that the provider took the code, which works once, and then failed.
var ErrInterrupted = errors.New("the sign-on provider failed in mid sign-in, so start again")

var errServer = errors.New("500 Internal Server Error")

// Provider is safe for concurrent use.
type Provider struct {
	config config
	http   *http.Client
	// refreshes has its own connections, so that slow ones hold up no sign-in.
	refreshes *http.Client
	// Strangers can fill the turns of sign-ins, so rechecks have their own.
	turns, rechecks *semaphore.Weighted
	found           atomic.Pointer[discovery]
	servedAt        atomic.Pointer[time.Time] // when it last gave tokens
}

// discovery is what the provider has said of itself.
type discovery struct {
	*oidc.Provider
	oauth       *oauth2.Config
	asksConsent bool
	at          time.Time
}

func newProvider(settings config, roots *x509.CertPool) *Provider {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig = &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: roots}
	transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost = mostAtOnce, mostAtOnce
	return &Provider{
		config: settings, http: &http.Client{Transport: outageAsError{transport}, Timeout: patience},
		refreshes: &http.Client{Transport: outageAsError{transport.Clone()}},
		turns:     semaphore.NewWeighted(mostAtOnce), rechecks: semaphore.NewWeighted(mostAtOnce),
	}
}

// outageAsError makes a provider that says it is down look like one that does not answer, at every endpoint.
type outageAsError struct{ http.RoundTripper }

func (o outageAsError) RoundTrip(request *http.Request) (*http.Response, error) {
	answer, err := o.RoundTripper.RoundTrip(request)
	if err == nil && (answer.StatusCode >= http.StatusInternalServerError || answer.StatusCode == http.StatusTooManyRequests) {
		answer.Body.Close()
		if answer.StatusCode == http.StatusInternalServerError {
			return nil, errServer
		}
		return nil, errors.New(answer.Status)
	}
	return answer, err
}

// ValidFor is how long a session lasts.
func (p *Provider) ValidFor() time.Duration { return p.config.ValidFor }

// Consoles returns the addresses to which the provider sends people back.
func (p *Provider) Consoles() []string { return p.config.Consoles }

// ConsoleFor returns an aggregator's own console if people can sign on there, since that one is known to be up. Otherwise it returns the first.
func (p *Provider) ConsoleFor(address string) string {
	own := slices.IndexFunc(p.config.Consoles, func(console string) bool { return strings.TrimSuffix(console, "/") == "https://"+address })
	return p.config.Consoles[max(own, 0)]
}

func stateOf(challenge string) string { return oauth2.S256ChallengeFromVerifier("state " + challenge) }
func nonceOf(challenge string) string { return oauth2.S256ChallengeFromVerifier("nonce " + challenge) }

// Begin returns the URL at which a person signs in.
func (p *Provider) Begin(ctx context.Context, console, challenge string) (url string, err error) {
	err = p.ask(ctx, p.turns, console, func(_ context.Context, d *discovery, redirect oauth2.AuthCodeOption) error {
		options := []oauth2.AuthCodeOption{
			redirect, oidc.Nonce(nonceOf(challenge)), oauth2.SetAuthURLParam("code_challenge", challenge), oauth2.SetAuthURLParam("code_challenge_method", "S256"),
		}
		if d.asksConsent {
			options = append(options, oauth2.SetAuthURLParam("prompt", "consent"))
		}
		url = d.oauth.AuthCodeURL(stateOf(challenge), options...)
		return nil
	})
	return url, err
}

// Finish returns who has signed in.
func (p *Provider) Finish(ctx context.Context, proof client.SignIn) (person Person, err error) {
	challenge := oauth2.S256ChallengeFromVerifier(proof.Verifier)
	if proof.State != stateOf(challenge) {
		return person, errors.New("the state is not that of this sign-in: start again")
	}
	err = p.ask(ctx, p.turns, proof.Console, func(ctx context.Context, d *discovery, redirect oauth2.AuthCodeOption) error {
		tokens, err := d.oauth.Exchange(ctx, proof.Code, redirect, oauth2.VerifierOption(proof.Verifier))
		if err != nil {
			return explainExchange(err)
		}
		p.servedAt.Store(new(time.Now()))
		id, err := d.verify(ctx, tokens)
		if err == nil && id.Nonce != nonceOf(challenge) {
			err = errors.New("its nonce is not that of this sign-in")
		}
		if err != nil && strings.Contains(err.Error(), "signature: fetching keys") { // go-oidc keeps only the cause's text.
			return interrupted(err)
		} else if err != nil {
			return fmt.Errorf("the provider's ID token is refused: %w", err)
		}
		said, err := p.gatherClaims(ctx, d, id, tokens)
		if err == nil {
			person, err = p.config.person(id.Subject, said)
		}
		if err == nil {
			person.Grant = p.firstGrant(ctx, d, id, tokens)
		}
		return err
	})
	return person, err
}

// ask runs one step of a sign-in, within the limits on time and on steps at once.
func (p *Provider) ask(ctx context.Context, turns *semaphore.Weighted, console string, step func(context.Context, *discovery, oauth2.AuthCodeOption) error) error {
	if !slices.Contains(p.config.Consoles, console) {
		return fmt.Errorf("sign-on is set up only for the consoles %q", p.config.Consoles)
	}
	ctx, cancel := context.WithTimeout(oidc.ClientContext(ctx, p.http), patience)
	defer cancel()
	if turns.Acquire(ctx, 1) != nil {
		return fmt.Errorf("%w: too many sign-ins wait for it", ErrUnreachable)
	}
	defer turns.Release(1)
	d, err := p.discover(ctx)
	if err != nil {
		return unreachable(err)
	}
	err = step(ctx, d, oauth2.SetAuthURLParam("redirect_uri", console))
	if errors.Is(err, ErrUnreachable) && !errors.Is(ctx.Err(), context.Canceled) {
		p.found.Store(nil) // Its endpoints may have moved.
	}
	return err
}

// unreachable cuts the cause short, since that may hold a whole page of HTML.
func unreachable(cause error) error { return fmt.Errorf("%w: %.400s", ErrUnreachable, cause.Error()) }

func interrupted(cause error) error { return fmt.Errorf("%w: %.400s", ErrInterrupted, cause.Error()) }

func (p *Provider) discover(ctx context.Context) (*discovery, error) {
	if d := p.found.Load(); d != nil && time.Since(d.at) < rediscoverAfter {
		return d, nil
	}
	provider, err := oidc.NewProvider(ctx, p.config.Issuer)
	if err != nil {
		return nil, err
	}
	endpoint := provider.Endpoint()
	if !isSecure(endpoint.AuthURL) || !isSecure(endpoint.TokenURL) {
		return nil, fmt.Errorf("its endpoints %q and %q must begin with https://", endpoint.AuthURL, endpoint.TokenURL)
	}
	if p.config.ClientSecret == "" {
		endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	oauth := &oauth2.Config{ClientID: p.config.ClientID, ClientSecret: p.config.ClientSecret, Endpoint: endpoint, Scopes: p.scopes(ctx, provider)}
	d := &discovery{Provider: provider, oauth: oauth, asksConsent: needsConsent(provider, oauth.Scopes), at: time.Now()}
	p.found.Store(d)
	return d, nil
}

// needsConsent reports whether a sign-in must say prompt=consent, without which OpenID Connect has a provider ignore offline_access.
// Entra ID, which names its cloud in its description, does not need it, and then turns away people who may not give consent themselves.
func needsConsent(provider *oidc.Provider, scopes []string) bool {
	var entra struct {
		Cloud string `json:"cloud_instance_name"`
	}
	return slices.Contains(scopes, oidc.ScopeOfflineAccess) && provider.Claims(&entra) == nil && entra.Cloud == ""
}

// scopes asks for groups only where that is offered. Dex and Okta send none without it, and others refuse a scope that they do not know.
func (p *Provider) scopes(ctx context.Context, provider *oidc.Provider) []string {
	scopes := slices.Clone(p.config.Scopes)
	if scopes == nil {
		scopes = []string{"profile", "email"}
		var offered struct {
			Scopes []string `json:"scopes_supported"`
		}
		if provider.Claims(&offered) == nil && slices.Contains(offered.Scopes, "groups") {
			scopes = append(scopes, "groups")
		}
		if slices.Contains(offered.Scopes, oidc.ScopeOfflineAccess) && p.wantsOfflineAccess(ctx, provider.Endpoint()) {
			scopes = append(scopes, oidc.ScopeOfflineAccess)
		}
	}
	return append([]string{oidc.ScopeOpenID}, slices.DeleteFunc(scopes, func(scope string) bool { return scope == oidc.ScopeOpenID })...)
}

// explainExchange leaves out the provider's own words. A stranger is shown the result, and some providers repeat the client's secret.
func explainExchange(err error) error {
	answer, answered := errors.AsType[*oauth2.RetrieveError](err)
	switch {
	case !answered:
		return unreachable(err)
	case strings.HasSuffix(answer.ErrorCode, "_client"):
		return fmt.Errorf("the provider refused the aggregator (%.40s): check client_id and client_secret", answer.ErrorCode)
	}
	return fmt.Errorf("the provider refused the code (%d %.40s), which works once and may last only a minute: start again", answer.Response.StatusCode, answer.ErrorCode)
}

// verify checks the ID token's signature, issuer, audience and expiry.
func (d *discovery) verify(ctx context.Context, tokens *oauth2.Token) (*oidc.IDToken, error) {
	text, _ := tokens.Extra("id_token").(string)
	id, err := d.Verifier(&oidc.Config{ClientID: d.oauth.ClientID}).Verify(ctx, text)
	if err != nil {
		return nil, err
	}
	var party struct {
		Authorized string `json:"azp"`
	}
	switch err := id.Claims(&party); {
	case err != nil:
		return nil, err
	case party.Authorized != "" && party.Authorized != d.oauth.ClientID:
		return nil, fmt.Errorf("it was issued to the client %q", party.Authorized)
	}
	return id, nil
}
