package signon

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/quorvet/quorvet/internal/model/principal"
)

// ErrWithdrawn says that a session must end. Any other failure of Recheck says nothing of its holder.
var ErrWithdrawn = errors.New("the provider no longer vouches for the session")

// ErrDropped is the kind of ErrWithdrawn in which the provider only does not know the grant. Dex says so once its holder has signed in again.
var ErrDropped = fmt.Errorf("%w: invalid_request", ErrWithdrawn)

// servingFor is how long a good answer shows that the provider works.
const servingFor = 5 * time.Minute

// grant is what Recheck needs to ask the provider about a person who is not there.
type grant struct {
	Subject      string `json:"subject"`
	RefreshToken string `json:"refresh_token"`
	// FailedAt is when the provider last gave a server's error for it, if that was its last answer.
	FailedAt time.Time `json:"failed_at,omitzero"`
	UserInfo userInfo  `json:"userinfo,omitempty"`
}

// userInfo is what the provider's userinfo did at the sign-in. Many providers leave an empty claim out. So groups
// that are absent later mean none, if they are absent where they used to be, and otherwise mean nothing.
type userInfo string

const (
	// infoUnknown is in the grants that 0.7.0 stored.
	infoUnknown   userInfo = ""
	infoHasGroups userInfo = "groups"
	// infoUnanswered gave no clear answer, and the ID token had the groups. Wherever they are absent later, the person must sign in again.
	infoUnanswered userInfo = "unanswered"
	// infoUseless refused the aggregator or gave no groups, so only ID tokens have them.
	infoUseless userInfo = "useless"
)

func (u userInfo) mayHaveGroups() bool { return u == infoHasGroups || u == infoUnanswered }
func (u userInfo) mayLackGroups() bool { return u == infoUseless || u == infoUnanswered }

// tryUserInfo is for a person who has just signed in, and so has groups. No sign-in may fail for it, or wait long.
func (p *Provider) tryUserInfo(ctx context.Context, d *discovery, id *oidc.IDToken, tokens *oauth2.Token) userInfo {
	var signed claims
	switch {
	case d.UserInfoEndpoint() == "":
		return infoUseless
	case id.Claims(&signed) == nil && signed.find(p.config.GroupsClaim) == nil: // They have just come from there.
		return infoHasGroups
	}
	ctx, cancel := context.WithTimeout(ctx, patience/5)
	defer cancel()
	var said claims
	info, err := d.UserInfo(ctx, oauth2.StaticTokenSource(tokens))
	switch {
	case err != nil && (strings.HasPrefix(err.Error(), "401") || strings.HasPrefix(err.Error(), "403")): // go-oidc keeps only the status's text.
		return infoUseless
	case err != nil || info.Claims(&said) != nil:
		return infoUnanswered
	case said.find(p.config.GroupsClaim) == nil:
		return infoUseless
	}
	return infoHasGroups
}

func (g grant) encode() []byte {
	text, _ := json.Marshal(g) //nolint:gosec // The caller seals it.
	return text
}

// SameHolder reports whether two values of Person.Grant are of one account.
func SameHolder(one, other []byte) bool {
	var a, b grant
	return json.Unmarshal(one, &a) == nil && json.Unmarshal(other, &b) == nil && a.Subject == b.Subject
}

// firstGrant returns nil if the provider gave no refresh token.
func (p *Provider) firstGrant(ctx context.Context, d *discovery, id *oidc.IDToken, tokens *oauth2.Token) []byte {
	if tokens.RefreshToken == "" {
		return nil
	}
	return grant{Subject: id.Subject, RefreshToken: tokens.RefreshToken, UserInfo: p.tryUserInfo(ctx, d, id, tokens)}.encode()
}

// Recheck asks whether the person with a Person.Grant still has a name and a role.
// Whatever the error, it returns the grant for next time, since many providers take each only once.
func (p *Provider) Recheck(ctx context.Context, who principal.Identity, granted []byte) ([]byte, error) {
	var g grant
	if err := json.Unmarshal(granted, &g); err != nil {
		return granted, err
	}
	err := p.ask(ctx, p.rechecks, p.config.Consoles[0], func(ctx context.Context, d *discovery, _ oauth2.AuthCodeOption) error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), refreshPatience)
		defer cancel()
		tokens, err := d.refresh(oidc.ClientContext(ctx, p.refreshes), g.RefreshToken)
		if errors.Is(err, errServer) {
			granted = grant{g.Subject, g.RefreshToken, time.Now(), g.UserInfo}.encode()
			return p.judgeFailure(g.FailedAt, err)
		} else if err != nil {
			return err
		}
		p.servedAt.Store(new(time.Now()))
		granted = grant{Subject: g.Subject, RefreshToken: cmp.Or(tokens.RefreshToken, g.RefreshToken), UserInfo: g.UserInfo}.encode()
		said, err := p.refreshedClaims(ctx, d, tokens, g.UserInfo)
		if err != nil {
			return err
		}
		return p.judgeClaims(who, g.Subject, said)
	})
	return granted, err
}

// judgeClaims takes what the provider says of a session's holder now. It need not repeat the name.
func (p *Provider) judgeClaims(who principal.Identity, subject string, said claims) error {
	if said.find(p.config.NameClaim) == nil {
		if said.find(p.config.GroupsClaim) == nil {
			return fmt.Errorf("the provider's answer lacks %q and %q", p.config.NameClaim, p.config.GroupsClaim)
		}
		if role, has := p.config.roleIn(said); said["sub"] != subject || !has || !role.Includes(who.Role) {
			return fmt.Errorf("%w: its holder is no longer in a group of its role", ErrWithdrawn)
		}
		return nil
	}
	switch now, err := p.config.person(subject, said); {
	case err != nil:
		return fmt.Errorf("%w: %w", ErrWithdrawn, err)
	case said["sub"] != subject || !strings.EqualFold(now.Name, who.Name) || !now.Role.Includes(who.Role):
		return fmt.Errorf("%w: its holder is now %v", ErrWithdrawn, now.Identity)
	}
	return nil
}

// judgeFailure takes a server's error for a grant. Dex gives the same one for a person who has been removed as when its directory is down.
// It is no outage if the provider has served somebody else since it last failed this grant. Its holder could then sign in again, unless removed.
func (p *Provider) judgeFailure(failedBefore time.Time, err error) error {
	served := p.servedAt.Load()
	servesOthers := served != nil && served.After(failedBefore) && time.Since(*served) < servingFor
	if servesOthers && !failedBefore.IsZero() {
		return fmt.Errorf("%w: it fails this one again, and serves others", ErrWithdrawn)
	}
	return err
}

// refresh tries both ways to send the client's secret. The library would too, but would hide the first one's verdict behind the second's failure.
func (d *discovery) refresh(ctx context.Context, refreshToken string) (*oauth2.Token, error) {
	styles := []oauth2.AuthStyle{oauth2.AuthStyleInHeader, oauth2.AuthStyleInParams}
	if d.oauth.ClientSecret == "" {
		styles = styles[1:]
	}
	var codes []string
	for _, style := range styles {
		config := oauth2.Config{ClientID: d.oauth.ClientID, ClientSecret: d.oauth.ClientSecret, Endpoint: oauth2.Endpoint{TokenURL: d.oauth.Endpoint.TokenURL, AuthStyle: style}}
		tokens, err := config.TokenSource(ctx, &oauth2.Token{RefreshToken: refreshToken}).Token()
		if err == nil {
			return tokens, nil
		}
		answer, answered := errors.AsType[*oauth2.RetrieveError](err)
		if errors.Is(err, errServer) {
			return nil, fmt.Errorf("%w: %w", ErrUnreachable, errServer)
		} else if !answered {
			return nil, unreachable(err)
		}
		if code := answer.ErrorCode; code == "invalid_grant" || code == "access_denied" {
			return nil, fmt.Errorf("%w: %s", ErrWithdrawn, code)
		}
		codes = append(codes, answer.ErrorCode)
	}
	// Some say this of a token that they have dropped, but others of the way that they do not take.
	if codes = slices.Compact(codes); slices.Equal(codes, []string{"invalid_request"}) {
		return nil, ErrDropped
	}
	return nil, fmt.Errorf("the provider refused the aggregator (%.40q): check client_id and client_secret", codes)
}

// refreshedClaims fails if the groups are absent for a reason that may be the provider's. It need not send a new ID token.
func (p *Provider) refreshedClaims(ctx context.Context, d *discovery, tokens *oauth2.Token, did userInfo) (said claims, _ error) {
	if text, _ := tokens.Extra("id_token").(string); text != "" {
		id, err := d.verify(ctx, tokens)
		if err != nil {
			return nil, fmt.Errorf("the provider's ID token is refused: %w", err)
		}
		if all, err := p.gatherClaims(ctx, d, id, tokens); err == nil {
			return all, nil
		} else if id.Claims(&said) != nil || !did.mayLackGroups() && said.find(p.config.GroupsClaim) == nil {
			return nil, err
		}
		return said, nil // The userinfo could have added no groups.
	}
	info, err := d.UserInfo(ctx, oauth2.StaticTokenSource(tokens))
	if err != nil {
		return nil, fmt.Errorf("the provider sent no ID token, and its userinfo failed: %.400s", err.Error())
	}
	if info.Claims(&said) != nil || !did.mayHaveGroups() && said.find(p.config.GroupsClaim) == nil {
		return nil, fmt.Errorf("the provider sent no ID token, and its userinfo lacks %q", p.config.GroupsClaim)
	}
	return said, nil
}

// wantsOfflineAccess reports whether to ask for that scope, without which most providers give no refresh token. No sign-in may
// fail for it. So it is tried first, with a request that shows no page.
func (p *Provider) wantsOfflineAccess(ctx context.Context, endpoint oauth2.Endpoint) bool {
	if strings.HasSuffix(endpoint.TokenURL, "/protocol/openid-connect/token") { // Keycloak needs none, and refuses it to people who lack a role.
		return false
	}
	trial := oauth2.Config{ClientID: p.config.ClientID, Endpoint: endpoint, RedirectURL: p.config.Consoles[0], Scopes: []string{oidc.ScopeOpenID, oidc.ScopeOfflineAccess}}
	link := trial.AuthCodeURL(stateOf(""), oauth2.SetAuthURLParam("prompt", "none"), oauth2.S256ChallengeOption(oauth2.GenerateVerifier()))
	ctx, cancel := context.WithTimeout(ctx, patience/5) // A firewall may let only browsers reach that endpoint.
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, link, nil)
	if err != nil {
		return false
	}
	answer, err := p.http.Transport.RoundTrip(request)
	if err != nil {
		return false
	}
	defer answer.Body.Close()
	back, err := answer.Location()
	return answer.StatusCode < http.StatusBadRequest && (err != nil || back.Query().Get("error") != "invalid_scope")
}
