package raftlog

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"

	"github.com/quorvet/quorvet/internal/raftlog/core"
	"github.com/quorvet/quorvet/internal/raftlog/mesh"
)

// Items never change, so any copy of one will do. Backups, transfers and salvages all read
// history by one rule: take each item from this disk, or else from the machine's memory, or else from any peer.

// takeItem is given an item, and returns false to end the reading.
type takeItem func(s Stream, seq uint64, value []byte) bool

// A lender gives take what it can of the wanted items, and returns the rest.
type lender func(want []Gap, take takeItem) (rest []Gap)

// gather gives take the items that a receiver lacks, in no fixed order. It returns those that neither the view nor a lender has.
func gather(v *view, streams map[Stream]bounds, have holdings, lenders []lender, take takeItem) (rest []Gap, _ error) {
	var want []Gap
	for s := range 256 {
		if b, used := streams[Stream(s)]; used {
			want = append(want, Gap{Stream(s), max(b.first, have[Stream(s)]), b.next})
		}
	}
	rest, err := v.lend(want, take)
	for _, lend := range lenders {
		if err == nil && len(rest) > 0 {
			rest = lend(rest, take)
		}
	}
	return rest, err
}

// unreadable is the error of a copy that must be whole.
func unreadable(gaps []Gap) error {
	return fmt.Errorf("%w, and no peer gave items %d to %d of stream %d", ErrDamaged, gaps[0].From, gaps[0].To-1, gaps[0].Stream)
}

var errNotTaken = errors.New("the items were not taken")

func (v *view) lend(want []Gap, take takeItem) (rest []Gap, _ error) {
	for _, g := range want {
		taken := true
		hidden, err := v.sweep(g, func(seq uint64, value []byte) bool {
			taken = take(g.Stream, seq, value)
			return taken
		})
		if !taken {
			return nil, errNotTaken
		} else if err != nil {
			return nil, err
		}
		rest = append(rest, hidden...)
	}
	return rest, nil
}

// lenders returns those that may have what a state's own disk hides.
func (r *replica) lenders(ctx context.Context, head core.Head) (all []lender) {
	if machine, ok := r.raftLog.cfg.Machine.(Holder); ok {
		all = append(all, fromMemory(machine))
	}
	for _, m := range head.Membership.Members {
		if m.ID != r.raftLog.cfg.ID {
			all = append(all, func(want []Gap, take takeItem) []Gap {
				rest, err := r.borrow(ctx, m.ID, itemRequest{head.Lineage, want}, take)
				if err != nil {
					r.log.Warn("could not ask a peer for the history that this disk hides", "peer", core.Index(m.ID), "error", err)
					return want
				}
				return rest
			})
		}
	}
	return all
}

func fromMemory(machine Holder) lender {
	return func(want []Gap, take takeItem) (rest []Gap) {
		for _, g := range want {
			for seq, value := range machine.Held(g.Stream, g.From, g.To) {
				if !take(g.Stream, seq, value) {
					return want
				}
				if g.From < seq {
					rest = append(rest, Gap{g.Stream, g.From, seq})
				}
				g.From = seq + 1
			}
			if g.From < g.To {
				rest = append(rest, g)
			}
		}
		return rest
	}
}

// itemRequest asks a peer for items. It answers with a frameItem for each that it can read, and a frameEnd with the rest as JSON.
type itemRequest struct {
	Lineage uint64 `json:"lineage"`
	Want    []Gap  `json:"want"`
}

// frameItem is followed by the stream, the seq and the value.
const frameItem = 'I'

func (r *replica) borrow(ctx context.Context, peer uint64, request itemRequest, take takeItem) (rest []Gap, err error) {
	err = r.transfer(ctx, peer, transferRequest{Items: &request}, func(in *bufio.Reader) (err error) {
		for frame := []byte(nil); ; {
			switch frame, err = mesh.ReadFrame(in, frame, maxImageFrame); {
			case err != nil:
				return err
			case len(frame) > 0 && frame[0] == frameEnd:
				return json.Unmarshal(frame[1:], &rest)
			case len(frame) < 10 || frame[0] != frameItem || !take(Stream(frame[1]), binary.BigEndian.Uint64(frame[2:]), frame[10:]):
				return errNotTaken
			}
		}
	})
	return rest, err
}

// exportItems answers borrow.
func (l *Log) exportItems(w io.Writer, request itemRequest) error {
	out := bufio.NewWriter(w)
	return l.readFullest(func(v *view) error {
		var head core.Head
		streams, err := v.streams()
		if err = errors.Join(err, v.getJSON(headKey, &head)); err != nil {
			return err
		}
		var held, rest []Gap
		for _, g := range request.Want {
			if b := streams[g.Stream]; head.Lineage == request.Lineage && b.first <= g.From && g.To <= b.next {
				held = append(held, g)
			} else {
				rest = append(rest, g)
			}
		}
		hidden, err := v.lend(held, func(s Stream, seq uint64, value []byte) bool {
			return mesh.WriteFrame(out, append(binary.BigEndian.AppendUint64([]byte{frameItem, byte(s)}, seq), value...)) == nil
		})
		if err != nil {
			return err
		}
		text, _ := json.Marshal(append(rest, hidden...)) // This type always encodes.
		return errors.Join(mesh.WriteFrame(out, append([]byte{frameEnd}, text...)), out.Flush())
	})
}

// readFullest reads the store that was set aside, for as long as no copy has replaced it. That may have the last good copy of a block.
func (l *Log) readFullest(f func(*view) error) error {
	return l.replica.Load().read(func(v *view) error {
		var head core.Head
		if err := v.getJSON(headKey, &head); err != nil || head.Applied.Index > 0 || !l.folder.has(damagedName) {
			return f(v)
		}
		l.folder.aside <- struct{}{}
		defer func() { <-l.folder.aside }()
		still := *l.folder
		still.stillTables = true
		s, err := openStore(&still, damagedName, slog.New(slog.DiscardHandler))
		if err != nil {
			return f(v)
		}
		if err = s.fs.await(func() error { return s.read(f) }); s.fs.failed.Err() == nil {
			_ = s.close() // Nothing was written.
		}
		return err
	})
}
