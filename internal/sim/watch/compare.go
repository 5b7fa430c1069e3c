package watch

import (
	"bytes"
	"context"
	"crypto/sha256"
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

func fingerprintOf(window *client.Window) fingerprint {
	sum := sha256.New()
	row := fmt.Appendf(nil, "%d %s %s\n", window.Number, window.Status, window.Digest)
	sum.Write(row)
	for _, alert := range window.Alerts {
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
func (w *Watcher) Compare(ctx context.Context) error {
	if ctx.Err() != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), partingTime)
		defer cancel()
	}
	reader, err := client.New(w.config.Client)
	if err != nil {
		return err
	}
	defer reader.Close()
	silent := map[string]bool{}
	for _, number := range slices.Sorted(maps.Keys(w.seen)) {
		var first []byte
		for _, address := range reader.Addresses() {
			var body []byte
			if !silent[address] {
				body = fetch(ctx, reader.Pin(address), number, w.config.Patience)
			}
			if silent[address] = body == nil; body == nil {
				w.outcome.NotCompared++
				continue
			}
			w.outcome.Compared++
			if first == nil {
				first = body
				if window, err := client.ParseWindow(body); err != nil || fingerprintOf(window) != w.seen[number] {
					w.conflict("%s now gives another answer for window %d than the readers got", address, number)
				}
			} else if !bytes.Equal(body, first) {
				w.conflict("%s gives other bytes for window %d than the replicas before it", address, number)
			}
		}
	}
	return nil
}

// fetch returns one replica's body for a window, or nil.
func fetch(ctx context.Context, replica *client.Client, number int64, patience time.Duration) (body []byte) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if pace.Until(ctx, func() bool {
		var err error
		body, err = replica.Raw(ctx, fmt.Sprint("/v1/windows/", number))
		return err == nil
	}) != nil {
		return nil
	}
	return body
}
