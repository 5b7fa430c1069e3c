package watch

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

const partingTime = time.Second

// A fingerprint stands for an answer, so that a long run need not keep them.
type fingerprint [sha256.Size]byte

func fingerprintOf(label client.Summary, alerts *alerts) fingerprint {
	sum := sha256.New()
	row := fmt.Appendf(nil, "%d %s %s\n", label.Number, label.Status, label.Digest)
	sum.Write(row)
	for i := range alerts.count {
		alert := alerts.at(i)
		row = append(append(row[:0], alert.Line...), ' ')
		sum.Write(append(strconv.AppendUint(row, alert.E, 10), '\n'))
	}
	return fingerprint(sum.Sum(nil))
}

// Compare fetches every window that was read from every replica, and checks
// that they return the same bytes, which say what the readers were told. It
// comes after Follow so that it does not slow the readers. A replica that fails
// to answer within the patience is left out from then on. If ctx has already
// ended, as after Ctrl-C, it compares what it can in a second.
// It first scores what has come since the windows were scored.
func (w *Watcher) Compare(ctx context.Context) {
	if ctx.Err() != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), partingTime)
		defer cancel()
	}
	w.rescore(ctx)
	silent, others := map[string]bool{}, []string{"/set", "/late"}
	if w.config.Form == Record {
		others = nil
	}
	for _, number := range slices.Sorted(maps.Keys(w.seen)) {
		path := fmt.Sprint("/v1/windows/", number)
		body, copies := w.compare(ctx, path, silent)
		w.outcome.Compared += copies
		w.outcome.NotCompared += len(w.clerk.Addresses()) - copies
		if body == nil {
			continue
		}
		if window, err := client.ParseWindow(body); err != nil || fingerprintOf(window.Summary, listed(window.Alerts)) != w.seen[number] {
			w.conflict("the replicas now give another answer for window %d than the readers got", number)
		}
		for _, other := range others {
			w.compare(ctx, path+other, silent)
		}
	}
}

// compare fetches a path from every replica that has not been silent. It returns the first body, and how many came.
func (w *Watcher) compare(ctx context.Context, path string, silent map[string]bool) (first []byte, copies int) {
	for _, address := range w.clerk.Addresses() {
		if silent[address] {
			continue
		}
		body := fetch(ctx, w.clerk.Pin(address), path, w.config.Patience)
		if silent[address] = body == nil; body == nil {
			continue
		}
		if copies++; first == nil {
			first = body
		} else if !bytes.Equal(body, first) {
			w.conflict("%s gives other bytes for %s than the replicas before it", address, path)
		}
	}
	return first, copies
}

// fetch returns one replica's body for a path, or nil.
func fetch(ctx context.Context, replica *client.Client, path string, patience time.Duration) (body []byte) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if pace.Until(ctx, func() bool {
		var err error
		body, err = replica.Raw(ctx, path)
		if errors.Is(err, client.ErrGone) {
			body = []byte("gone")
		}
		return body != nil
	}) != nil {
		return nil
	}
	return body
}
