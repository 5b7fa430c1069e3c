package signon

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"unicode"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/quorvet/quorvet/internal/model/principal"
)

const (
	// maxName is the length of the longest email address.
	maxName = 254
	// mostGroupsShown bounds a refusal's list of a person's groups.
	mostGroupsShown = 20
)

// Person is somebody whom the provider vouches for.
type Person struct {
	principal.Identity
	// Subject is the provider's own id of them, which never changes.
	Subject string
	// Grant is a secret for Provider.Recheck, or nil if the provider allows none.
	Grant []byte
}

// claims is what a provider says of a person.
type claims map[string]any

// find returns the claim with a name, or else at a path such as realm_access.roles.
func (c claims) find(name string) any {
	if value, found := c[name]; found {
		return value
	}
	outer, rest, _ := strings.Cut(name, ".")
	if inner, nested := c[outer].(map[string]any); nested {
		return claims(inner).find(rest)
	}
	return nil
}

// gatherClaims asks the userinfo endpoint for what the ID token lacks. Okta, for one, leaves the groups out of it.
func (p *Provider) gatherClaims(ctx context.Context, d *discovery, id *oidc.IDToken, tokens *oauth2.Token) (claims, error) {
	var signed claims
	if err := id.Claims(&signed); err != nil {
		return nil, err
	}
	maps.DeleteFunc(signed, func(_ string, value any) bool { return value == nil })
	if signed.find(p.config.NameClaim) != nil && signed.find(p.config.GroupsClaim) != nil || d.UserInfoEndpoint() == "" {
		return signed, nil
	}
	info, err := d.UserInfo(ctx, oauth2.StaticTokenSource(tokens))
	if _, down := errors.AsType[net.Error](err); down {
		return nil, interrupted(err)
	} else if err != nil {
		return nil, fmt.Errorf("the ID token lacks %q or %q, and the provider's userinfo failed: %.400s", p.config.NameClaim, p.config.GroupsClaim, err.Error())
	}
	var all claims
	if info.Subject != id.Subject || info.Claims(&all) != nil || all == nil {
		return nil, errors.New("the provider's userinfo is of another person than its ID token")
	}
	for _, path := range []string{p.config.NameClaim, p.config.GroupsClaim} {
		if value := all.find(path); value != nil && signed.find(path) == nil {
			signed[path] = value // Under its whole path, since the ID token may have the outer object without it.
		}
	}
	maps.Copy(all, signed)
	return all, nil
}

// roleIn returns the highest role that any of somebody's groups has.
func (c config) roleIn(said claims) (_ principal.Role, has bool) {
	groups := groupsIn(said.find(c.GroupsClaim))
	for _, role := range slices.Backward(principal.TokenRoles) {
		if slices.ContainsFunc(groups, func(group string) bool { return slices.Contains(c.Roles[role], group) }) {
			return role, true
		}
	}
	return "", false
}

// person says who somebody is here, or why they are nobody.
func (c config) person(subject string, said claims) (Person, error) {
	name, err := c.nameIn(said)
	if err != nil {
		return Person{}, err
	}
	if role, has := c.roleIn(said); has {
		return Person{Identity: principal.Identity{Role: role, Name: name}, Subject: subject}, nil
	}
	groups := groupsIn(said.find(c.GroupsClaim))
	switch {
	case len(groups) > mostGroupsShown:
		groups = append(groups[:mostGroupsShown], "...")
	case len(groups) > 0:
	case said.find("_claim_names."+c.GroupsClaim) != nil: // Entra ID gives only a link to its own API.
		return Person{}, fmt.Errorf("the account %s is in too many groups for the provider to send: have it send only this application's groups, or its roles", name)
	default:
		return Person{}, fmt.Errorf("the account %s is in no group that has a role here: the provider sent none as %q, among the claims %q", name, c.GroupsClaim, slices.Sorted(maps.Keys(said)))
	}
	return Person{}, fmt.Errorf("the account %s is in no group that has a role here: the provider sent %q", name, groups)
}

func (c config) nameIn(said claims) (string, error) {
	name, _ := said.find(c.NameClaim).(string)
	switch {
	case strings.TrimSpace(name) == "":
		return "", fmt.Errorf("the provider sent no %q to name you by: name_claim can choose among %q", c.NameClaim, slices.Sorted(maps.Keys(said)))
	case len(name) > maxName || strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) }):
		return "", fmt.Errorf("the name %.80q is too long, or has a character that cannot be shown", name)
	case c.NameClaim == "email" && fmt.Sprint(said["email_verified"]) == "false": // Anybody could act under a colleague's name.
		return "", fmt.Errorf("the provider has not verified the address %s: verify it there, or set another name_claim", name)
	}
	return name, nil
}

// groupsIn takes a list, a single group, or an object whose members are the groups.
func groupsIn(claim any) (groups []string) {
	switch claim := claim.(type) {
	case string:
		return []string{claim}
	case map[string]any:
		return slices.Sorted(maps.Keys(claim))
	case []any:
		for _, item := range claim {
			if group, isText := item.(string); isText {
				groups = append(groups, group)
			}
		}
	}
	return groups
}
