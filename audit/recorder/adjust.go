package recorder

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

// A setting is a value that each change replaces.
type setting struct {
	record.Key
	// set makes a change, numbered from 0, and returns the value that it asked for.
	set  func(ctx context.Context, replica *client.Client, number int) (string, error)
	read func(ctx context.Context, replica *client.Client) (string, error)
}

// adjust keeps changing the retention and one liar's quarantine, each time on any replica. It does not
// repeat an attempt that got no answer, so one that a fault holds back arrives after newer ones.
func (o *operator) adjust(ctx context.Context, seats []seat) error {
	cluster, err := o.client()
	if err != nil {
		return err
	}
	defer cluster.Close()
	settings := []setting{retention()}
	if at := slices.IndexFunc(seats, func(s seat) bool { return s.lies }); at >= 0 {
		settings = append(settings, o.quarantine(seats[at].name))
	}
	var group sync.WaitGroup
	for _, s := range settings {
		group.Go(func() {
			for number := 0; pace.Sleep(ctx, rand.N(5*o.beat())); number++ {
				o.use(ctx, cluster.Pin(o.access.Addresses[o.anyReplica()]), record.Setting{Change: record.Change{Key: s.Key}, Read: true}, s.read)
				o.use(ctx, cluster.Pin(o.target()), record.Setting{Change: record.Change{Key: s.Key}}, func(ctx context.Context, replica *client.Client) (string, error) {
					return s.set(ctx, replica, number)
				})
			}
		})
	}
	group.Wait()
	return nil
}

// use sets or reads a value on a replica, and records that.
func (o *operator) use(ctx context.Context, replica *client.Client, s record.Setting, do func(context.Context, *client.Client) (string, error)) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	s.Began = now()
	value, err := do(ctx, replica)
	if s.Value, s.Ended, s.Code = value, now(), statusOf(err); err == nil || !s.Read {
		o.out.Write(record.Event{Setting: &s})
	}
}

// statusOf returns the status of the answer behind a client's error, or 0 if there was none.
func statusOf(err error) int {
	switch refusal, answered := errors.AsType[*client.Error](err); {
	case err == nil:
		return http.StatusOK
	case answered:
		return refusal.Code
	case errors.Is(err, client.ErrUnavailable):
		return http.StatusServiceUnavailable
	}
	return 0
}

// retention takes values that are all different, and too large to delete a window.
func retention() setting {
	return setting{
		Key: record.Key{Kind: record.Retain},
		set: func(ctx context.Context, replica *client.Client, number int) (string, error) {
			windows := 1_000_000 + int64(number)
			return strconv.FormatInt(windows, 10), replica.Retain(ctx, client.Retention{Windows: windows})
		},
		read: func(ctx context.Context, replica *client.Client) (string, error) {
			kept, err := replica.Retention(ctx)
			return strconv.FormatInt(kept.Windows, 10), err
		},
	}
}

// quarantine also records each attempt as a change, since it decides whose reports count.
func (o *operator) quarantine(collector string) setting {
	return setting{
		Key: record.Key{Kind: record.Quarantine, Subject: collector},
		set: func(ctx context.Context, replica *client.Client, number int) (_ string, err error) {
			attempt := record.Change{Key: record.Key{Kind: record.Quarantine, Subject: collector}, Began: now()}
			if number%2 == 0 {
				_, err = replica.Quarantine(ctx, client.QuarantineRequest{Collectors: []string{collector}, AcceptBlindLines: anyLines})
			} else {
				attempt.Kind = record.Release
				_, err = replica.Release(ctx, collector)
			}
			attempt.Ended, attempt.Code = now(), statusOf(err)
			o.out.Write(record.Event{Change: &attempt})
			return strconv.FormatBool(attempt.Kind == record.Quarantine), err
		},
		read: func(ctx context.Context, replica *client.Client) (string, error) {
			for q, err := range replica.Quarantined(ctx) {
				if err != nil || q.Collector == collector {
					return "true", err
				}
			}
			return "false", nil
		},
	}
}
