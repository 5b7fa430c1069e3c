package handover

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// accusations tells a learner what the present holders of its lines have last said of them. It passes on
// each member's word and merges none, so that no member's silence or lie changes what another's means.
func (x *Exchange) accusations(head *state.Head, asker uint32, active *state.ActiveEpoch, committee int, named []wire.Alias) *wire.Accusations {
	current, lines, names := head.Current, active.Committees[committee].Lines, aliasesOf(head.Current)
	answer := &wire.Accusations{Unjudged: lineset.NewBitmap(len(lines)), Heard: lineset.NewBitmap(len(lines))}
	var watched []uint32
	var unknown []wire.Alias
	for _, alias := range named {
		switch id, known := names.resolve(alias); {
		case !known:
			unknown = append(unknown, alias)
		case head.Excludes(current, id):
			answer.Excluded = append(answer.Excluded, alias)
		default:
			watched = append(watched, id)
		}
	}
	answer.Excluded = append(answer.Excluded, x.excludedAmongFormer(head, unknown)...)
	final := head.Final
	for holder, places := range holders(head, active, lines, answer.Unjudged) {
		last := x.lastReports(head, holder)
		if last.Seats == 0 {
			continue
		}
		final = min(final, last.Since)
		_ = last.Decode(current, func(all []*fdr.Report) { // They were checked when they came.
			for _, place := range places {
				answer.Heard.Add(place.asker)
			}
			for seat, id := range current.Committees[holder].Members {
				if report := all[seat]; report != nil && id != asker && (slices.Contains(watched, id) || slices.ContainsFunc(report.P, strong)) {
					word := wordOf(report, current.Merger.Cut(), places, len(lines))
					word.Of = names.of(id)
					answer.Words = append(answer.Words, word)
				}
			}
		})
	}
	if final >= current.First {
		answer.Final = final
	}
	return answer
}

// excludedAmongFormer returns those of some aliases from before a rotation whose collectors are excluded.
// Nothing else is told of them. The old key may have leaked, and they would show who has the asker's lines now.
func (x *Exchange) excludedAmongFormer(head *state.Head, named []wire.Alias) (excluded []wire.Alias) {
	if len(named) == 0 {
		return nil
	}
	keys, _ := x.Store.FormerAliasKeys() // After an error they stand until the next question.
	for _, key := range keys {
		names := aliasesUnder(key)
		for _, alias := range named {
			if id, known := names.resolve(alias); known && head.Excludes(head.Current, id) {
				excluded = append(excluded, alias)
			}
		}
	}
	return excluded
}

func strong(p fdr.P) bool { return p >= fdr.Strong }

// A place is a line's position in the asker's duty, and in the committee that holds it.
type place struct{ asker, holder uint32 }

// holders returns, by committee of the current epoch, the lines whose reports a learner needs. It notes
// those that were never judged. A coming line needs none while its own committee can judge it.
func holders(head *state.Head, active *state.ActiveEpoch, lines []uint32, unjudged lineset.Bitmap) map[int][]place {
	places := map[int][]place{}
	for position, line := range lines {
		if !head.Faults.Judged(line) {
			unjudged.Add(uint32(position))
		} else if active == head.Current || head.Faults.Blind(line) {
			if holder, there, held := head.Current.Position(line); held {
				places[holder] = append(places[holder], place{uint32(position), there})
			}
		}
	}
	return places
}

func wordOf(report *fdr.Report, cut fdr.P, places []place, lines int) wire.Word {
	word := wire.Word{Accuses: lineset.NewBitmap(lines), Passes: lineset.NewBitmap(lines)}
	for _, place := range places {
		switch said := reports.Testimony(report, place.holder, cut); {
		case said.Verdict == wire.Normal:
			word.Passes.Add(place.asker)
		case said.Verdict == wire.Outlier && strong(said.P):
			word.Accuses.Add(place.asker)
		}
	}
	return word
}

// aliases encrypts collectors' ids, since a collector must not learn who else has its lines.
type aliases struct{ cipher.Block }

func aliasesOf(active *state.ActiveEpoch) aliases { return aliasesUnder(active.AliasKey()) }

func aliasesUnder(key state.AliasKey) aliases {
	return aliases{must.Get(aes.NewCipher(key[:]))} // It fails only on a key of another size.
}

func (a aliases) of(id uint32) wire.Alias {
	var block [aes.BlockSize]byte
	binary.BigEndian.PutUint32(block[:], id)
	a.Encrypt(block[:], block[:])
	return wire.Alias(hex.EncodeToString(block[:]))
}

// resolve does not know an alias that was made up, or given under another key.
func (a aliases) resolve(alias wire.Alias) (id uint32, known bool) {
	block, err := hex.DecodeString(string(alias))
	if err != nil || len(block) != aes.BlockSize {
		return 0, false
	}
	a.Decrypt(block, block)
	id = binary.BigEndian.Uint32(block)
	return id, a.of(id) == alias
}
