package api

import (
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// These hold for each token on each aggregator. They are by token and not by name, so that a thief cannot hold up the owner's new one.
const (
	// requestsPerSecond may come at once too. Further requests wait their turn.
	requestsPerSecond = 1000
	// mostInFlight counts those that wait, and long polls.
	mostInFlight = 4096
)

// paces has those of the tokens that are in use.
type paces struct {
	mu      sync.Mutex
	byToken map[string]*pace
	sweptAt time.Time
}

type pace struct {
	*rate.Limiter
	inFlight int
}

// admit waits for the turn of an authenticated request. Unless it fails, done must follow.
func (ps *paces) admit(c *call) (done func(), _ error) {
	p := ps.enter(c.token)
	if p == nil {
		return nil, refuse(http.StatusTooManyRequests, "this token has %d requests under way", mostInFlight)
	}
	done = func() {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		p.inFlight--
	}
	if p.Wait(c.Context()) != nil {
		done()
		return nil, unavailable("this aggregator is stopping") // Or else the caller has gone.
	}
	return done, nil
}

// enter returns nil if the token has too many requests under way.
func (ps *paces) enter(token string) *pace {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if time.Since(ps.sweptAt) > time.Minute {
		inUse := map[string]*pace{}
		for token, p := range ps.byToken {
			if p.inFlight > 0 || p.Tokens() < requestsPerSecond {
				inUse[token] = p
			}
		}
		ps.byToken, ps.sweptAt = inUse, time.Now()
	}
	p := ps.byToken[token]
	if p == nil {
		p = &pace{Limiter: rate.NewLimiter(requestsPerSecond, requestsPerSecond)}
		ps.byToken[token] = p
	}
	if p.inFlight == mostInFlight {
		return nil
	}
	p.inFlight++
	return p
}
