package relay

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

// drawRecords returns a file, and where each record begins. Each ends in a value of 0, as a state that is down does.
func drawRecords(random *rand.Rand) (file []byte, starts []int) {
	for place := range 1 + random.Uint64N(5) {
		chunk := make([]byte, 9+random.IntN(2000))
		for i := range len(chunk) - 8 {
			chunk[i] = byte(1 + random.IntN(255))
		}
		starts, file = append(starts, len(file)), appendRecord(file, recordSamples, place, chunk)
	}
	return file, starts
}

func countRecords(path string, file []byte) (records int, err error) {
	must.Do(os.WriteFile(path, file, 0o600))
	err = readRecords(path, func(recordKind, uint64, []byte) error { records++; return nil })
	return records, err
}

func TestWhatAPowerCutLeavesOfAnUnsyncedWriteLosesNoEarlierRecord(t *testing.T) {
	path := filepath.Join(t.TempDir(), "journal")
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		file, starts := drawRecords(random)
		synced := random.IntN(len(starts))
		stored := starts[synced] + random.IntN(2)*random.IntN(len(file)-starts[synced])
		stored = max(starts[synced], stored/512*512)
		size := []int{len(file), stored + random.IntN(len(file)-stored+1), stored + 100_000}[random.IntN(3)]
		if records, err := countRecords(path, slices.Concat(file[:stored], make([]byte, size-stored))); err != nil || records < synced {
			t.Fatalf("seed %d: %d records of %d, and %v", seed, records, synced, err)
		}
	}
}

// An older state would otherwise pass for the present one.
func TestDamageToASyncedRecordIsNotTakenForATornTail(t *testing.T) {
	path := filepath.Join(t.TempDir(), "journal")
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 1))
		file, starts := drawRecords(random)
		if len(file)%512 <= 8 { // Its own zeros then fill its part of a sector, just as a power cut would.
			continue
		}
		if at := random.IntN(len(file)); len(starts) > 1 && random.IntN(2) == 0 {
			clear(file[starts[0]:starts[1]])
		} else {
			file[at] ^= 1 << random.IntN(8)
		}
		if records, err := countRecords(path, file); !errors.Is(err, errDamaged) {
			t.Fatalf("seed %d: %d records of %d, and %v", seed, records, len(starts), err)
		}
	}
}
