package relay

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

const (
	// askEvery is about how long an edit or a move takes to reach the relay.
	askEvery = 2 * time.Second
	// answerTimeout is for the start of an answer, and dutyTimeout for all of it.
	answerTimeout, dutyTimeout = 5 * time.Second, 30 * time.Second
	largestDuty                = 256 << 20
)

// followDuty asks one aggregator for as long as it answers, and then another.
func (r *Relay) followDuty(ctx context.Context) {
	transport := &http.Transport{
		DialContext: r.config.Dial, TLSClientConfig: r.config.Credentials.ClientTLS("http/1.1"),
		TLSHandshakeTimeout: answerTimeout, ResponseHeaderTimeout: answerTimeout,
	}
	defer transport.CloseIdleConnections()
	client := &http.Client{Transport: transport, Timeout: dutyTimeout}
	warning, unsaved := rate.Sometimes{Interval: time.Minute}, false
	noteAsked := sync.OnceFunc(func() { close(r.asked) })
	for turn, failures, asked := rand.N(1000), 0, ""; ctx.Err() == nil; {
		all := r.Addresses()
		if !slices.Contains(all, asked) {
			turn++
			asked = all[turn%len(all)]
		}
		changed, err := r.ask(ctx, client, asked)
		if changed || unsaved {
			saveErr := r.saveDuty()
			unsaved = saveErr != nil
			if unsaved {
				warning.Do(func() { r.config.Logger.Error("cannot save the relay's duty", "error", saveErr) })
			}
		}
		pause := askEvery
		if err == nil {
			failures = 0
			r.counts.heard.Store(time.Now().UnixMilli())
		} else {
			failures++
			asked = ""
			transport.CloseIdleConnections()
		}
		if failures == 0 || failures >= len(all) {
			noteAsked()
		}
		if failures >= len(all) && ctx.Err() == nil {
			warning.Do(func() {
				r.config.Logger.Warn("no aggregator gives the relay its duty, so it goes on with the last", "error", err)
			})
		} else if failures > 0 {
			pause /= 10
		}
		_ = clock.Sleep(ctx, pause) // The loop ends with ctx.
	}
}

// ask adopts an aggregator's answer, and reports whether it was news.
func (r *Relay) ask(ctx context.Context, client *http.Client, address string) (changed bool, _ error) {
	before, held, versions := cmp.Or(r.duty.Load(), new(duty)), map[uint64]wire.RelayStream{}, []uint64{}
	for _, s := range before.Streams {
		held[s.Version], versions = s, append(versions, s.Version)
	}
	told, err := post(ctx, client, address, versions)
	if remote, ok := errors.AsType[*net.OpError](err); ok && remote.Op == "remote error" {
		signal(r.rejected)
	}
	if err != nil {
		return false, err
	}
	for i, s := range told.Streams {
		if whole, has := held[s.Version]; has {
			told.Streams[i] = whole
		}
	}
	if reflect.DeepEqual(told, before.RelayDuty) { // Lists that are the same memory are not compared.
		return false, nil
	}
	r.hearDistrust(told)
	r.adopt(told)
	if len(told.Nodes) == 0 {
		r.config.Logger.Warn(notListed)
	}
	r.config.Logger.Info("assigned", "nodes", len(told.Nodes), "lines", len(r.lineNames()), "collectors", len(r.duty.Load().members))
	return true, nil
}

func post(ctx context.Context, client *http.Client, address string, versions []uint64) (told wire.RelayDuty, _ error) {
	body, _ := json.Marshal(versions) // Numbers always encode.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+wire.RelayDutyPath, bytes.NewReader(body))
	if err != nil {
		return told, err
	}
	response, err := client.Do(request)
	if err != nil {
		return told, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, largestDuty))
	if response.StatusCode != http.StatusOK {
		return told, fmt.Errorf("%s: %s: %.300s", address, response.Status, bytes.TrimSpace(text))
	}
	return told, cmp.Or(err, json.Unmarshal(text, &told))
}

// Addresses implements join.Link. It has the aggregators last heard of, and the seeds.
func (r *Relay) Addresses() []string {
	all := slices.Concat(cmp.Or(r.duty.Load(), new(duty)).Aggregators, r.config.Seeds)
	slices.Sort(all)
	return slices.Compact(all)
}

// Rejected implements join.Link.
func (r *Relay) Rejected() <-chan struct{} { return r.rejected }

// lineNames returns the lines of its duty, sorted.
func (r *Relay) lineNames() (names []string) {
	for _, s := range r.duty.Load().Streams {
		names = append(names, s.Lines...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}
