package recorder

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

const (
	deadline     = 15 * time.Second
	readTimeout  = 3 * time.Second
	probeTimeout = time.Second
	// pause is the wait before a request is tried again.
	pause = 100 * time.Millisecond
	// hoppers is how many readers change replica at each request. One that meets a frozen replica waits there.
	hoppers = 3
	// settleTimeout is how long the last reads wait for a cluster that shows nothing new, or for a late list beyond the horizon.
	settleTimeout = 2 * time.Minute
)

// parts are what can be read of a window, in the order in which they become final.
var parts = []record.Ask{record.AskSet, record.AskUndecided, record.AskWindow, record.AskBlind, record.AskLate}

// readers read with plain HTTPS, one replica a request, so that no client
// library hides an answer or a change of replica.
type readers struct {
	Config
	header record.Header
	access *folder.Client
	http   *http.Client
	out    *record.Writer
	first  int64
	// seen has what some replica has shown, as a record.Read with only Ask and Window.
	seen sync.Map
	// news counts its entries.
	news atomic.Int64
}

func newReaders(config Config, access *folder.Client, header record.Header, out *record.Writer, first int64) (*readers, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(access.CA) {
		return nil, errors.New("ca.pem holds no certificate")
	}
	transport := &http.Transport{
		MaxIdleConnsPerHost: sweepers + hoppers, TLSHandshakeTimeout: readTimeout, DialContext: config.dialer(ClientsHost),
		TLSClientConfig: &tls.Config{RootCAs: roots},
	}
	return &readers{Config: config, header: header, access: access, http: &http.Client{Transport: transport}, out: out, first: first}, nil
}

func (r *readers) anyReplica() int { return rand.N(len(r.access.Addresses)) }

// beat is the time between the requests of a reader that does not wait for a window.
func (r *readers) beat() time.Duration {
	return time.Duration(r.header.WindowMS) * time.Millisecond / 5
}

// run reads until ctx ends.
func (r *readers) run(ctx context.Context) {
	var group sync.WaitGroup
	for replica := range r.access.Addresses {
		group.Go(func() { r.follow(ctx, func() int { return replica }, record.AskSet) })
		group.Go(func() { r.probe(ctx, replica) })
	}
	for range hoppers {
		group.Go(func() { r.hop(ctx) })
	}
	group.Go(func() { r.follow(ctx, r.anyReplica, record.AskSet, record.AskUndecided) })
	group.Go(func() { r.follow(ctx, r.anyReplica, record.AskWindow, record.AskBlind) })
	group.Go(func() { r.follow(ctx, r.anyReplica, record.AskLate) })
	group.Go(func() { r.awaitPredecessor(ctx) })
	group.Go(func() { r.followEvents(ctx) })
	group.Go(func() { r.followTables(ctx) })
	group.Go(func() { r.explain(ctx) })
	if r.Alertmanager != "" {
		group.Go(func() { r.watchPager(ctx) })
	}
	group.Go(func() { r.watchDeadlines(ctx) })
	group.Wait()
}

// awaitPredecessor reads the set for which the first window has to wait, if the cluster is old enough to have one.
func (r *readers) awaitPredecessor(ctx context.Context) {
	_ = pace.Until(ctx, func() bool { // Without it, the first window has no excuse.
		read := record.Read{Replica: r.anyReplica(), Ask: record.AskSet, Window: r.first - 1}
		asking, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		code, _ := r.get(asking, read.Replica, pathOf(read)+"?wait=2s")
		if code == http.StatusOK {
			code, _ = r.read(ctx, read, "")
		}
		return code == http.StatusOK || code == http.StatusGone
	})
}

// followEvents reads the newest events, and a few before them, from any replica.
func (r *readers) followEvents(ctx context.Context) {
	const overlap = 5
	for last := int64(0); pace.Sleep(ctx, 4*r.beat()); {
		_, body := r.read(ctx, record.Read{Replica: r.anyReplica(), Ask: record.AskEvents, After: max(0, last-overlap)}, "")
		var page struct{ Last int64 }
		if json.Unmarshal(body, &page) == nil {
			last = max(last, page.Last)
		}
	}
}

// follow reads one part of each window as soon as it is shown, and then any list that comes with it.
func (r *readers) follow(ctx context.Context, choose func() (replica int), ask record.Ask, with ...record.Ask) {
	var waiting sync.WaitGroup
	defer waiting.Wait()
	for window := r.first; pace.Sleep(ctx, r.header.Close(window).Sub(now())-pause); {
		replica := choose()
		switch code, body := r.read(ctx, record.Read{Replica: replica, Ask: ask, Window: window}, "?wait=2s"); code {
		case http.StatusOK:
			for _, list := range append(annexOf(ask, body), with...) {
				r.read(ctx, record.Read{Replica: replica, Ask: list, Window: window}, "")
			}
			window++
		case http.StatusGone:
			window++
		case http.StatusNotFound:
			if missed := window; ask == record.AskLate && now() > r.header.Close(window).Add(deadline) { // Later lists do not wait for it.
				waiting.Go(func() { r.awaitLate(ctx, missed) })
				window++
			}
		default:
			pace.Sleep(ctx, max(pause, r.beat()/4))
		}
	}
}

// keepUp reads each window from any replica while it may still be on time, and skips the rest.
// A follower that works through a backlog comes to a window too late to say when it was readable.
func (r *readers) keepUp(ctx context.Context) {
	for window := r.first; ctx.Err() == nil; {
		window = max(window, r.header.LastClosed(now().Add(-deadline)))
		if code, _ := r.read(ctx, record.Read{Replica: r.anyReplica(), Ask: record.AskSet, Window: window}, "?wait=1s"); code == http.StatusOK || code == http.StatusGone {
			window++
		} else {
			pace.Sleep(ctx, pause)
		}
	}
}

// watchDeadlines asks every replica for each window that nobody has read as its deadline nears, and again
// after it. The other readers may be at work on a backlog, and a window that nobody asks for shows nothing.
func (r *readers) watchDeadlines(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for window := r.first; pace.Sleep(ctx, r.header.Close(window).Add(deadline-time.Second/2).Sub(now())); window++ {
		for replica := range r.access.Addresses {
			asking.Go(func() {
				for _, ask := range []record.Ask{record.AskSet, record.AskSet, record.AskWindow, record.AskWindow, record.AskLate} {
					if _, seen := r.seen.Load(record.Read{Ask: ask, Window: window}); !seen {
						r.read(ctx, record.Read{Replica: replica, Ask: ask, Window: window}, "?wait=800ms")
					}
				}
			})
		}
	}
}

// hop asks any replica for the latest window, for a recent one, or for any.
func (r *readers) hop(ctx context.Context) {
	for pace.Sleep(ctx, rand.N(2*r.beat())) {
		read := record.Read{Replica: r.anyReplica(), Ask: parts[rand.N(len(parts))]}
		switch last := max(r.first, r.header.LastClosed(now())+1); rand.N(4) {
		case 0:
			read.Window = max(r.first, last-rand.Int64N(8))
		case 1:
			read.Window = r.first + rand.Int64N(last-r.first+1)
		default:
			read.Ask = record.AskLatest
		}
		r.read(ctx, read, "")
	}
}

// probe records each change in a replica's word on whether it has recovered.
func (r *readers) probe(ctx context.Context, replica int) {
	for was := false; ; {
		asking, cancel := context.WithTimeout(ctx, probeTimeout)
		code, body := r.get(asking, replica, "/readyz")
		cancel()
		if ctx.Err() != nil {
			return
		}
		if is := code == http.StatusOK || strings.HasPrefix(string(body), "waiting for a leader"); is != was {
			was = is
			r.out.Write(record.Event{Probe: &record.Probe{Replica: replica, At: now(), Recovered: is}})
		}
		pace.Sleep(ctx, r.beat())
	}
}

// sweep reads every window once more from every replica, and gives up on one that stays away.
func (r *readers) sweep(ctx context.Context, last int64) {
	const patience = 8 * time.Second
	var group sync.WaitGroup
	for replica := range r.access.Addresses {
		group.Go(func() {
			for window := r.first; window <= last; window++ {
				asking, cancel := context.WithTimeout(ctx, patience)
				err := pace.Until(asking, func() bool { return r.readParts(asking, replica, window) })
				if cancel(); err != nil {
					return
				}
			}
			r.read(ctx, record.Read{Replica: replica, Ask: record.AskEvents}, "")
		})
	}
	group.Wait()
}

func (r *readers) readParts(ctx context.Context, replica int, window int64) bool {
	for _, ask := range parts {
		code, body := r.read(ctx, record.Read{Replica: replica, Ask: ask, Window: window, Final: true}, "")
		for _, list := range annexOf(ask, body) {
			if code == http.StatusOK {
				code, _ = r.read(ctx, record.Read{Replica: replica, Ask: list, Window: window, Final: true}, "")
			}
		}
		if ask == record.AskLate && code == http.StatusGone {
			code, _ = r.read(ctx, record.Read{Replica: replica, Ask: record.AskKept, Window: window, Final: true}, "")
		} else if list := (struct{ Complete bool }{}); ask == record.AskLate && code == http.StatusOK && json.Unmarshal(body, &list) == nil && !list.Complete {
			code, _ = r.read(ctx, record.Read{Replica: replica, Ask: record.AskAddendum, Window: window, Final: true}, "")
		}
		if code != http.StatusOK && code != http.StatusGone {
			return false
		}
	}
	return true
}

// annexOf returns the lists of a window's annex that its record counts as not empty. Any other answer has none.
func annexOf(ask record.Ask, body []byte) (lists []record.Ask) {
	var counts struct {
		Off    int `json:"off_lines"`
		Places int `json:"place_alerts"`
	}
	if ask != record.AskWindow || json.Unmarshal(body, &counts) != nil {
		return nil
	}
	if counts.Off > 0 {
		lists = append(lists, record.AskOff)
	}
	if counts.Places > 0 {
		lists = append(lists, record.AskPlaces)
	}
	return lists
}

// await returns once some replica has shown all of each window up to one, or that cannot be expected any more, or ctx ends.
func (r *readers) await(ctx context.Context, last int64) {
	ctx, cancel := context.WithTimeout(ctx, r.header.Horizon()+settleTimeout)
	defer cancel()
	go func() {
		defer cancel()
		for news := int64(-1); news != r.news.Load() && ctx.Err() == nil; pace.Sleep(ctx, settleTimeout) {
			news = r.news.Load()
		}
	}()
	for window := r.first; window <= last; window++ {
		r.awaitLate(ctx, window)
	}
}

func (r *readers) awaitLate(ctx context.Context, window int64) {
	for read := (record.Read{Ask: record.AskLate, Window: window}); ctx.Err() == nil; { // The checker reports a window that never came.
		if _, seen := r.seen.Load(read); seen {
			return
		}
		asked := read
		asked.Replica = r.anyReplica()
		if code, _ := r.read(ctx, asked, "?wait=2s"); code == http.StatusOK || code == http.StatusGone {
			return
		}
		pace.Sleep(ctx, max(pause, r.beat()))
	}
}

// read makes a request, and records its answer. The code is 0 if there was none.
func (r *readers) read(ctx context.Context, read record.Read, query string) (code int, body []byte) {
	role := principal.Reader
	if read.Ask == record.AskEvidence || read.Ask == record.AskSuspects {
		role = principal.Operator // Only operators are told collectors' names.
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	read.Began = now()
	code, body = call(ctx, r.http, r.access.Addresses[read.Replica]+pathOf(read)+query, r.token(string(role)), nil)
	read.Ended, read.Code = now(), code
	if code == http.StatusOK {
		read.Sum = r.out.Keep(body)
		if _, known := r.seen.LoadOrStore(record.Read{Ask: read.Ask, Window: read.Window}, true); !known {
			r.news.Add(1)
		}
	}
	if code != 0 {
		r.out.Write(record.Event{Read: &read})
	}
	return code, body
}

func pathOf(read record.Read) string {
	switch read.Ask {
	case record.AskLatest:
		return "/v1/windows/latest"
	case record.AskWindow:
		return fmt.Sprint("/v1/windows/", read.Window)
	case record.AskEvents:
		return fmt.Sprint("/v1/events?limit=10000&after=", read.After)
	case record.AskEvidence:
		return fmt.Sprintf("/v1/evidence?line=%s&window=%d", url.QueryEscape(read.Line), read.Window)
	case record.AskHistory:
		return "/v1/history?line=" + url.QueryEscape(read.Line)
	case record.AskSuspects:
		return "/v1/suspects"
	}
	return fmt.Sprintf("/v1/windows/%d/%s", read.Window, read.Ask)
}

func (r *readers) get(ctx context.Context, replica int, path string) (code int, body []byte) {
	return call(ctx, r.http, r.access.Addresses[replica]+path, r.token(string(principal.Reader)), nil)
}

// token reads a token from the folder at each use, since a rekey issues it again.
func (r *readers) token(name string) string {
	token, _ := os.ReadFile(filepath.Join(r.Dir, name+".token")) // Without it the answer is a 401, which the checker reports.
	return strings.TrimSpace(string(token))
}

// call makes a GET, or a POST if there is a body to send. The code is 0 if there was no answer.
func call(ctx context.Context, client *http.Client, where, token string, send []byte) (code int, body []byte) {
	method := http.MethodGet
	if send != nil {
		method = http.MethodPost
	}
	if !strings.HasPrefix(where, "http://") {
		where = "https://" + where
	}
	request, err := http.NewRequestWithContext(ctx, method, where, bytes.NewReader(send))
	if err != nil {
		return 0, nil
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return 0, nil
	}
	return response.StatusCode, body
}
