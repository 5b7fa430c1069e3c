//go:build integration

package console_test

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAResponderActsUntilTheTokenExpires(t *testing.T) {
	c, b := withIncidents(t, principal.Reader)
	must.Get(c.Client(principal.Operator).Quarantine(t.Context(), client.QuarantineRequest{Collectors: []string{"collector-1"}}))
	b.activate("Sign out")
	b.fill("token", c.Tokens.Newest().IssueUntil(principal.Identity{Role: principal.Responder, Name: "<i>bo</i>"}, c.Now().Add(time.Hour))+"\r")
	b.sees("responder", "48 lines faulty")
	b.activate("48 lines faulty")
	b.activate("Acknowledge")
	b.sees("acknowledged")
	b.visit("silences")
	b.until(`!!document.querySelector("main form")`)
	b.visit("suspects")
	b.sees("Only operators")
	b.visit("cluster")
	b.sees("<i>bo</i> acknowledged incident 1", "ana quarantined collectors", "Your token expires at")
	b.misses("collector-1")
	b.picture("activity")
	b.phone()
	b.until(`document.documentElement.scrollWidth <= innerWidth`)
	b.picture("activity-phone")
	c.Stall(time.Hour)
	b.sees("expired at", "Sign in")
}
