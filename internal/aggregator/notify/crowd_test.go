package notify_test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// crowdManager is a manager for thousands of alerts, which heeds a list's filter and counts its work.
type crowdManager struct {
	mu     sync.Mutex
	run    int
	firing map[string]alert
	// open has what its receivers have been told of, and not of its end. An end reaches them only if it is still firing here.
	open           map[string]string
	posted, listed int
	suppressed     bool // its receivers are told nothing
	limit          int  // on the pages that it keeps under their usual name, or 0
	usual          int
	refusedNode    string // The next post with an alert of this node gets 400, and so do all until refusedUntil.
	refusedUntil   time.Time
	// postTime, if set, is how long a post takes for each one that is under way.
	postTime time.Duration
	posting  atomic.Int64
}

func (m *crowdManager) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := m.wait(r); err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	var answer any
	switch r.Method + " " + strings.TrimPrefix(r.URL.Path, "/api/v2/") {
	case "POST alerts":
		var alerts []alert
		must.Do(json.NewDecoder(r.Body).Decode(&alerts))
		if m.refusedNode != "" && slices.ContainsFunc(alerts, func(a alert) bool { return a.Labels["node"] == m.refusedNode }) {
			if !time.Now().Before(m.refusedUntil) {
				m.refusedNode = ""
			}
			return &http.Response{StatusCode: http.StatusBadRequest, Body: http.NoBody}, nil
		}
		m.take(alerts)
	case "GET alerts":
		answer = m.list(r.URL.Query().Get("filter"))
	case "GET status":
		answer = map[string]string{"uptime": fmt.Sprint("run ", m.run)}
	}
	response := httptest.NewRecorder()
	err := json.NewEncoder(response).Encode(answer)
	return response.Result(), err
}

func (m *crowdManager) wait(r *http.Request) error {
	if r.ContentLength < 1000 {
		return clock.Sleep(r.Context(), 30*time.Millisecond)
	}
	m.posting.Add(1)
	defer m.posting.Add(-1)
	if err := clock.Sleep(r.Context(), 30*time.Millisecond); err != nil {
		return err
	}
	var each time.Duration
	m.with(func() { each = m.postTime })
	return clock.Sleep(r.Context(), each*time.Duration(m.posting.Load()))
}

func (m *crowdManager) take(alerts []alert) {
	m.posted += len(alerts)
	for _, a := range alerts {
		key := a.key()
		_, held := m.firing[key]
		if m.limit > 0 && !held && strings.HasPrefix(a.name(), "QuorvetFault critical") {
			m.usual++
			if m.usual > m.limit {
				continue
			}
		}
		if a.firing(time.Now()) {
			m.firing[key] = a
			m.tell(a)
			continue
		}
		delete(m.firing, key)
		if held && !m.suppressed {
			delete(m.open, key)
		}
	}
}

func (m *crowdManager) tell(a alert) {
	if !m.suppressed {
		m.open[a.key()] = a.Labels["severity"] + " " + a.Labels["incident"]
	}
}

func (m *crowdManager) suppress(suppressed bool) {
	m.with(func() {
		m.suppressed = suppressed
		for _, a := range m.firing {
			m.tell(a)
		}
	})
}

func (m *crowdManager) list(filter string) (alerts []alert) {
	name, value, _ := strings.Cut(filter, "=")
	matches := regexp.MustCompile("^(?:" + must.Get(strconv.Unquote(strings.TrimPrefix(value, "~"))) + ")$")
	for _, a := range m.firing {
		if matches.MatchString(a.Labels[name]) {
			a.Status.State = map[bool]string{false: "active", true: "suppressed"}[m.suppressed]
			alerts = append(alerts, a)
		}
	}
	m.listed += len(alerts)
	return alerts
}

func (m *crowdManager) with(f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f()
}

// crowd is a site on which each of very many lines pages by itself.
type crowd struct {
	*site
	manager *crowdManager
	vips    []uint32
}

func withCrowd(t *testing.T, pages int, test func(*testing.T, *crowd)) {
	lines, _ := incidentstest.Cabinets(pages)
	synctest.Test(t, func(t *testing.T) {
		c := &crowd{site: &site{Cluster: incidentstest.NewOf(t, lines)}, vips: incidentstest.Lines(0, pages, incidentstest.CabinetLines)}
		c.manager = &crowdManager{firing: map[string]alert{}, open: map[string]string{}}
		c.notifier, _ = newNotifier(t, c.Cluster, "a")
		c.notifier.Transport = c.manager
		for _, line := range c.vips {
			c.Must(t, statetest.Amend(line, facts.Patch{Labels: []facts.Label{{Name: "tier", Value: "vip"}}}))
		}
		c.Must(t, &state.SetPolicy{Text: "page: [{label: tier=vip}]"})
		c.Lead()
		c.stop = c.Go(c.notifier.Lead)
		c.Play(2)
		test(t, c)
	})
}

// wrong returns some alerts that the receivers should have open and have not, or have and should not.
func (c *crowd) wrong() (wrong []string) {
	counts := map[string]int{}
	for _, i := range must.Get(c.Current(time.Now())) {
		if i.State.Live() && i.Muted.By == 0 {
			counts[fmt.Sprint("warning ", i.ID)]--
			if i.Paging() && i.Acknowledged == nil {
				counts[fmt.Sprint("critical ", i.ID)]--
			}
		}
	}
	c.manager.with(func() {
		for _, name := range c.manager.open {
			counts[name]++
		}
	})
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if counts[name] != 0 {
			wrong = append(wrong, fmt.Sprintf("%s %+d", name, counts[name]))
		}
	}
	return wrong[:min(len(wrong), 5)]
}

func TestOneAcknowledgementAmongThousandsOfPagesCostsLittle(t *testing.T) {
	const pages = 1500
	withCrowd(t, pages, func(t *testing.T, c *crowd) {
		c.Play(4, c.vips...)
		if wrong := c.wrong(); len(wrong) > 0 || len(c.manager.open) != 2*pages {
			t.Fatalf("%d are open, and %q are wrong", len(c.manager.open), wrong)
		}
		c.Must(t, acknowledgement(7))
		time.Sleep(time.Second)
		c.manager.with(func() { c.manager.posted, c.manager.listed = 0, 0 })
		c.Must(t, acknowledgement(1234))
		time.Sleep(time.Second)
		c.manager.with(func() {
			if work := c.manager.posted + c.manager.listed; work > pages {
				t.Errorf("it took %d alerts", work)
			}
		})
		if wrong := c.wrong(); len(wrong) > 0 {
			t.Errorf("%q are wrong", wrong)
		}
	})
}

func TestACrowdsPagesEndOnceAlertmanagersOwnSilenceIsOver(t *testing.T) {
	const pages = 600
	withCrowd(t, pages, func(t *testing.T, c *crowd) {
		c.Play(3, c.vips...)
		c.manager.suppress(true)
		for id := range incident.ID(pages / 7) {
			c.Must(t, acknowledgement(1+7*id))
		}
		c.Play(9, c.vips...)
		c.manager.suppress(false)
		c.Play(6, c.vips...)
		if wrong := c.wrong(); len(wrong) > 0 {
			t.Errorf("%q are wrong", wrong)
		}
	})
}

func TestACrowdsPagesGetPastAlertmanagersLimit(t *testing.T) {
	withCrowd(t, 600, func(t *testing.T, c *crowd) {
		c.manager.with(func() { c.manager.limit = 100 })
		c.Play(1, c.vips...)
		time.Sleep(3 * time.Second)
		if wrong := c.wrong(); len(wrong) > 0 {
			t.Errorf("%q are wrong", wrong)
		}
	})
}

func TestAnAlertmanagerThatIsTooSlowForSeveralPostsAtOnceGetsAllOfAStorm(t *testing.T) {
	withCrowd(t, 600, func(t *testing.T, c *crowd) {
		c.manager.with(func() { c.manager.postTime = 6 * time.Second })
		c.Play(8, c.vips...)
		if wrong := c.wrong(); len(wrong) > 0 {
			t.Errorf("%q are wrong", wrong)
		}
	})
}

func TestAPageGoesOutWhileAcknowledgementsKeepComing(t *testing.T) {
	const pages = 400
	withCrowd(t, pages, func(t *testing.T, c *crowd) {
		c.Play(2, c.vips[1:]...)
		commit := c.notifier.Commit
		c.stop()
		acknowledged := incident.ID(10)
		c.notifier.Commit = func(ctx context.Context, command state.Command) ([]byte, error) {
			acknowledged++
			if acknowledged < pages {
				c.Must(t, acknowledgement(acknowledged))
			}
			if err := clock.Sleep(ctx, 50*time.Millisecond); err != nil { // The test can end in the middle of a commit.
				return nil, err
			}
			return commit(ctx, command)
		}
		c.stop = c.Go(c.notifier.Lead)
		c.Play(1, c.vips...)
		time.Sleep(time.Second)
		c.manager.with(func() {
			if len(c.manager.list(`node="n0"`)) == 0 {
				t.Error("the last page has not come")
			}
		})
		time.Sleep(time.Minute)
	})
}

func TestReceiversEndUpWithTheLiveAlertsOfACrowdWhateverHappens(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			withCrowd(t, []int{100, 300, 700}[seed], func(t *testing.T, c *crowd) { c.shake(t, rand.New(rand.NewPCG(seed, 80))) })
		})
	}
}

func (c *crowd) shake(t *testing.T, random *rand.Rand) {
	down := c.vips
	for range 4 {
		for range 4 {
			c.Play(1, down...)
			time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
			switch random.IntN(6) {
			case 0:
				down = slices.DeleteFunc(slices.Clone(c.vips), func(uint32) bool { return random.IntN(3) == 0 })
			case 1:
				for _, i := range must.Get(c.Current(time.Now())) {
					if random.IntN(3) == 0 {
						c.Must(t, acknowledgement(i.ID))
					}
				}
			case 2:
				c.Must(t, &state.AddSilence{Silence: incident.Silence{From: time.Now(), Until: time.Now().Add(time.Duration(1+random.IntN(60)) * time.Second)}})
			case 3:
				c.failOver()
			case 4:
				c.manager.with(func() {
					c.manager.run, c.manager.firing = c.manager.run+1, map[string]alert{}
					maps.DeleteFunc(c.manager.open, func(_, name string) bool { return strings.Contains(name, " 10000") }) // Nobody knows of those now.
				})
			case 5: // An alert comes that is no incident's, as after a restore.
				c.manager.with(func() {
					for _, key := range slices.Sorted(maps.Keys(c.manager.firing))[:min(1, len(c.manager.firing))] {
						stray := c.manager.firing[key]
						stray.Labels = maps.Clone(stray.Labels)
						stray.Labels["incident"] = fmt.Sprint(1_000_000 + random.IntN(100))
						c.manager.take([]alert{stray})
					}
				})
			}
		}
		c.Play(30, down...)
		time.Sleep(5 * time.Second)
		if wrong := c.wrong(); len(wrong) > 0 {
			t.Fatalf("%q are wrong", wrong)
		}
	}
}

func TestACrowdsPagesThatRangBetweenTwoOfAlertmanagersSilencesEnd(t *testing.T) {
	lengthy.Test(t)
	const pages = 4000
	withCrowd(t, pages, func(t *testing.T, c *crowd) {
		c.manager.suppress(true)
		c.Play(3, c.vips...)
		c.manager.suppress(false)
		c.Play(2, c.vips...)
		c.manager.suppress(true)
		for id := range incident.ID(50) {
			c.Must(t, acknowledgement(1+2*id))
		}
		c.Play(9, c.vips...)
		c.manager.suppress(false)
		c.Play(10, c.vips...)
		if wrong := c.wrong(); len(wrong) > 0 {
			t.Errorf("%q are wrong", wrong)
		}
	})
}

func TestNewPagesWaitForOnePostAtMostOnASlowPath(t *testing.T) {
	const standing, later = 600, 12
	withCrowd(t, standing+later, func(t *testing.T, c *crowd) {
		c.Play(3, c.vips[:standing]...)
		c.manager.with(func() { c.manager.postTime = 3 * time.Second })
		c.Play(1, c.vips[:standing]...)
		for down := standing + 1; down <= standing+later; down++ {
			c.Play(1, c.vips[:down]...)
			time.Sleep(7 * time.Second) // The post that is under way, and its own
			if wrong := c.wrong(); len(wrong) > 0 {
				t.Fatalf("%q are wrong", wrong)
			}
		}
	})
}

func TestAPageWhosePostIsRefusedInACrowdIsSentAgainAtOnce(t *testing.T) {
	lengthy.Test(t)
	const pages, later = 3000, 3
	withCrowd(t, pages, func(t *testing.T, c *crowd) {
		c.Play(2, c.vips[later:]...)
		for next := later - 1; next >= 0; next-- {
			c.manager.with(func() { c.manager.refusedNode = fmt.Sprint("n", next) })
			c.Play(1, c.vips[next:]...)
			time.Sleep(3 * time.Second)
			var left string
			c.manager.with(func() { left = c.manager.refusedNode })
			if wrong := c.wrong(); len(wrong) > 0 || left != "" {
				t.Fatalf("%q are wrong, and a refusal is left for %q", wrong, left)
			}
		}
	})
}

func TestKnownIssueAPageThatIsRefusedTenTimesInACrowdWaitsForItsLot(t *testing.T) {
	lengthy.Test(t)
	const pages, later = 3000, 3
	late := false
	withCrowd(t, pages, func(_ *testing.T, c *crowd) {
		c.Play(2, c.vips[later:]...)
		for next := later - 1; next >= 0; next-- {
			until := time.Now().Add(time.Minute)
			c.manager.with(func() { c.manager.refusedNode, c.manager.refusedUntil = fmt.Sprint("n", next), until })
			for time.Now().Before(until) {
				c.Play(1, c.vips[next:]...)
			}
			c.manager.with(func() { c.manager.refusedNode = "" })
			time.Sleep(3 * time.Second)
			late = late || len(c.wrong()) > 0
		}
	})
	knownbug.Shows(t, late, "a page is not sent within 3 s of the last refusal")
}
