package notify_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/must"
)

// Alertmanager's API says nothing of what its receivers have had. The test here builds two worlds that differ only in
// that, and shows that Quorvet gets the same answers in both, though what is right in one is wrong in the other.

// wiretap keeps every answer that a notifier gets.
type wiretap struct {
	http.RoundTripper
	mu      sync.Mutex
	answers []string
}

func (w *wiretap) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := w.RoundTripper.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	body := must.Get(io.ReadAll(response.Body))
	response.Body = io.NopCloser(bytes.NewReader(body))
	w.mu.Lock()
	defer w.mu.Unlock()
	w.answers = append(w.answers, fmt.Sprint(time.Now().UTC(), " ", r.Method, " ", r.URL.Path, ": ", response.StatusCode, " ", string(body)))
	return response, nil
}

// world is what came of an acknowledged page, and then a restart of Alertmanager.
type world struct {
	answers []string // each that differs, with its time
	rang    int
	open    bool
}

// restartAfterAnEnd restarts Alertmanager so many windows after it was sent a page's end, which the pager has taken or not.
// If the leader is to keep quiet, it stops before the restart.
func restartAfterAnEnd(t *testing.T, windows int, taken, quiet bool) (w world) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.stop()
		tap := &wiretap{RoundTripper: c.managers}
		c.notifier.Transport = tap
		m.with(func() { m.run = "first" })
		c.failOver()
		c.Play(1, port...)
		var open map[string]string
		m.with(func() { open = maps.Clone(m.open) })
		c.Must(t, acknowledgement(1))
		c.Play(windows, port...)
		if quiet {
			c.stop()
		}
		time.Sleep(time.Second)
		if taken {
			m.save()
		} else {
			m.with(func() { m.open = open })
		}
		m.crash()
		m.with(func() { m.run = "second" })
		c.Play(20, port...)
		m.with(func() {
			w.rang, w.open = len(of(critical, m.pages)), slices.Contains(slices.Collect(maps.Values(m.open)), critical)
		})
		c.stop()
		w.answers = slices.Compact(slices.Sorted(slices.Values(tap.answers)))
	})
	return w
}

// expectNoAnswerSuitsBoth returns the worlds in which the pager had taken the end, and in which it had not.
func expectNoAnswerSuitsBoth(t *testing.T, windows int) (taken, lost world) {
	t.Helper()
	taken, lost = restartAfterAnEnd(t, windows, true, false), restartAfterAnEnd(t, windows, false, false)
	if len(taken.answers) == 0 || !slices.Equal(taken.answers, lost.answers) {
		t.Errorf("the worlds can be told apart:\n%q\n%q", taken.answers, lost.answers)
	}
	if w := restartAfterAnEnd(t, windows, true, true); w.rang != 1 || w.open {
		t.Errorf("once the pager has the end, nothing more should be needed, but it rang %d times, and is open: %t", w.rang, w.open)
	}
	if !restartAfterAnEnd(t, windows, false, true).open {
		t.Error("a page whose end was lost has ended by itself")
	}
	return taken, lost
}

// Alertmanager passes on an end only for an alert that it has passed on as firing. So the page must ring again
// where its end was lost, and need not where it was taken. In the first minute, Quorvet has it ring.
func TestLimitARestartOfAlertmanagerJustAfterAnEndPagesOnceMore(t *testing.T) {
	t.Parallel()
	taken, lost := expectNoAnswerSuitsBoth(t, 3)
	if taken.rang != 2 || lost.rang != 2 || taken.open || lost.open {
		t.Errorf("they rang %d and %d times, and are open: %t and %t", taken.rang, lost.rang, taken.open, lost.open)
	}
}

// behindAFailingProxy has every request get a 502 while a page begins and is acknowledged. Alertmanager then starts afresh.
func behindAFailingProxy(t *testing.T, takesPosts bool) (w world) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.stop()
		tap := &wiretap{RoundTripper: c.managers}
		c.notifier.Transport = tap
		m.with(func() { m.status, m.anyway = http.StatusBadGateway, takesPosts })
		c.failOver()
		c.Play(3, port...)
		c.Must(t, acknowledgement(1))
		c.Play(3, port...)
		m.crash()
		m.with(func() { m.status, m.anyway, m.run = 0, false, "second" })
		c.Play(20, port...)
		m.with(func() {
			w.rang, w.open = len(of(critical, m.pages)), slices.Contains(slices.Collect(maps.Values(m.open)), critical)
		})
		c.stop()
		w.answers = slices.Compact(slices.Sorted(slices.Values(tap.answers)))
	})
	return w
}

// To end the page that has rung, it must ring again. That would wake somebody whenever Alertmanager was only down.
func TestLimitAPageStaysOpenIfAProxyLostEveryAnswerAndAlertmanagerThenCrashed(t *testing.T) {
	t.Parallel()
	down, taking := behindAFailingProxy(t, false), behindAFailingProxy(t, true)
	if len(down.answers) == 0 || !slices.Equal(down.answers, taking.answers) {
		t.Errorf("the worlds can be told apart:\n%q\n%q", down.answers, taking.answers)
	}
	if down.rang != 0 || down.open || taking.rang != 1 || !taking.open {
		t.Errorf("they rang %d and %d times, and are open: %t and %t", down.rang, taking.rang, down.open, taking.open)
	}
}
