package places

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/fdr"
)

func (p *port) fallen() (keys []fdr.PlaceKey) {
	for _, f := range p.Findings(nil, p.window) {
		keys = append(keys, f.Key)
	}
	return keys
}

// Port 1 has the first eight lines and loses 1 dB. Port 2 has the others, and is well.
func TestAFallFollowsItsLinesThroughAnEdit(t *testing.T) {
	dim, well := sixteen[:8], sixteen[8:]
	for name, edit := range map[string]struct {
		pools []Pool
		want  []fdr.PlaceKey
	}{
		"renamed":                {[]Pool{{Key: 2, Lines: well}, {Key: 3, Lines: dim}}, []fdr.PlaceKey{3}},
		"split":                  {[]Pool{{Key: 1, Lines: dim[:4]}, {Key: 2, Lines: well}, {Key: 3, Lines: dim[4:]}}, []fdr.PlaceKey{1, 3}},
		"names swapped":          {[]Pool{{Key: 1, Lines: well}, {Key: 2, Lines: dim}}, []fdr.PlaceKey{2}},
		"a minority joins other": {[]Pool{{Key: 1, Lines: dim[:4]}, {Key: 2, Lines: sixteen[4:]}}, []fdr.PlaceKey{1}},
	} {
		for _, restarts := range []bool{false, true} {
			p := newPort().only(len(dim), 0)
			p.SetPools(p.lines, []Pool{{Key: 1, Lines: dim}, {Key: 2, Lines: well}})
			p.poll(60, 0)
			p.poll(5, -1)
			saved := p.Save()
			if restarts {
				p.start()
			}
			if p.SetPools(p.lines, edit.pools); restarts {
				p.Restore(saved)
			}
			if p.poll(60, -1); !slices.Equal(p.fallen(), edit.want) {
				t.Errorf("%s, restarts %v: %v are worse, want %v", name, restarts, p.fallen(), edit.want)
			}
			if p.poll(2, 0); len(p.fallen()) > 0 {
				t.Errorf("%s, restarts %v: %v are worse after the repair", name, restarts, p.fallen())
			}
		}
	}
}

// The collector has always watched the well lines, and first met the dim ones after their fall. Their ports are then renamed at random.
func TestOnlyAWatchOverAPortsOwnLinesVouchesForIt(t *testing.T) {
	dim, well := sixteen[:8], sixteen[8:]
	for seed := range uint64(20) {
		p, random := newPort().only(len(dim), 0), rand.New(rand.NewPCG(seed, 78))
		p.SetPools(p.lines, []Pool{{Key: 2, Lines: well}})
		p.poll(60, -1)
		onset := p.window
		p.SetPools(p.lines, []Pool{{Key: 1, Lines: dim}, {Key: 2, Lines: well}})
		for range 8 {
			p.poll(random.IntN(3)*15, -1)
			keys := random.Perm(3)
			p.SetPools(p.lines, []Pool{{Key: fdr.PlaceKey(keys[0] + 1), Lines: dim}, {Key: fdr.PlaceKey(keys[1] + 1), Lines: well}})
			if p.Witness(0).Vouches(onset) || !p.Witness(1).Vouches(onset) {
				t.Fatalf("seed %d: the dim port has %+v and the well one %+v, after a fall in window %d", seed, p.Witness(0), p.Witness(1), onset)
			}
		}
	}
}
