package fdr

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
)

func TestParsePRoundsUp(t *testing.T) {
	for p := range P(math.MaxUint16) {
		exact, _ := ParseP(p.Float())
		under, _ := ParseP(math.Nextafter(p.Float(), 0))
		over, _ := ParseP(math.Nextafter((p + 1).Float(), 1))
		if exact != p || under != p || over != p {
			t.Fatalf("P %d is %v, and its ends parse to %d, %d and %d", p, p.Float(), exact, under, over)
		}
	}
	for value, want := range map[float64]P{1: 0, 1e-12: Strong, math.Copysign(0, -1): 65535, 5e-324: 65535, 1e-30: 65535} {
		if got, err := ParseP(value); got != want || err != nil {
			t.Errorf("ParseP(%v) = %d, %v; want %d", value, got, err, want)
		}
	}
	for _, bad := range []float64{math.NaN(), -5e-324, math.Nextafter(1, 2), math.Inf(1), math.Inf(-1)} {
		if _, err := ParseP(bad); err == nil {
			t.Errorf("ParseP took %v", bad)
		}
	}
}

// integral returns the expectation of a uniform p-value's e-value, exactly:
// 256 bits hold every product and sum.
func integral(r *Rule) *big.Float {
	total := new(big.Float).SetPrec(256)
	for i := range math.MaxUint16 + 1 {
		width := P(i).Float()
		if i < math.MaxUint16 {
			width -= P(i + 1).Float()
		}
		term := new(big.Float).SetPrec(256).SetUint64(uint64(r.Calibrate(P(i))))
		total.Add(total, term.Mul(term, big.NewFloat(width/float64(One))))
	}
	return total
}

func TestEValuesIntegrateToAtMostOne(t *testing.T) {
	var rules []*Rule
	for _, lines := range []int{1, 10, 1000, 2_000_000, 20_000_000} {
		rules = append(rules, defaultRule(t, lines, 1, 0.9), defaultRule(t, lines, 21, 0.05), defaultRule(t, lines, 63, 0.001))
	}
	rng := rand.New(rand.NewPCG(1, 9))
	for range 15 {
		params := randomParams(rng, 1)
		cut := P(1 + rng.IntN(int(Strong)))
		params.Bands[0].Share = 1000
		params.Bands = append(params.Bands, Band{cut, cut + P(rng.IntN(int(Strong-cut)+1)), WholeShare - 1000})
		rules = append(rules, mustRule(t, params))
	}
	for _, r := range rules {
		if total := integral(r); total.Cmp(big.NewFloat(1)) > 0 || total.Cmp(big.NewFloat(0.999)) < 0 {
			t.Errorf("%+v integrates to %v", r.params, total)
		}
		// A p-value that errs on the safe side must not gain by it.
		for p := range P(math.MaxUint16) {
			if r.Calibrate(p) > r.Calibrate(p+1) {
				t.Fatalf("%+v: e falls after P %d", r.params, p)
			}
		}
	}
}

// Stored parameters must give the same e-values in every later version, on
// every architecture.
func TestStoredParamsKeepTheirMeaning(t *testing.T) {
	const stored = `{"version":1,"lines":2000000,"per_line":21,"alpha_ppb":50000000,"bands":[` +
		`{"cut":10190,"floor":34000,"share":525000},{"cut":17000,"floor":17500,"share":430000},` +
		`{"cut":40858,"floor":40858,"share":45000}],"slack":4,"discount":2}`
	var params Params
	if err := json.Unmarshal([]byte(stored), &params); err != nil {
		t.Fatal(err)
	}
	if again, _ := json.Marshal(params); string(again) != stored {
		t.Errorf("stored again as %s", again)
	}
	r := mustRule(t, params)
	table, err := binary.Append(nil, binary.LittleEndian, r.table)
	if err != nil {
		t.Fatal(err)
	}
	if got := fmt.Sprintf("%.8x", sha256.Sum256(table)); got != "1fbbc514436ddbea" || !reflect.DeepEqual(r.Params(), params) {
		t.Errorf("the e-values have the digest %s", got)
	}
}

func TestBadParamsAreRefused(t *testing.T) {
	for want, spoil := range map[string]func(*Params){
		"version 2":         func(p *Params) { p.Version = 2 },
		"lines, not 0":      func(p *Params) { p.Lines = 0 },
		"a line, not 256":   func(p *Params) { p.PerLine = 256 },
		"alpha is 1":        func(p *Params) { p.AlphaPPB = billion },
		"slack is 17":       func(p *Params) { p.Slack = 17 },
		"discount is 0":     func(p *Params) { p.Discount = 0 },
		"bands, not 0":      func(p *Params) { p.Bands = nil },
		"must run down":     func(p *Params) { p.Bands[0].Floor = Strong + 1 },
		"more than 1000000": func(p *Params) { p.Bands[0].Share += 1000 },
		"lone clear fault":  func(p *Params) { p.Bands = p.Bands[1:2] },
		"raise alpha":       func(p *Params) { p.AlphaPPB = 1 },
	} {
		params := defaultRule(t, 2_000_000, 21, 0.05).Params()
		spoil(&params)
		if _, err := NewRule(params); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
	for _, alpha := range []float64{0, -1, 1, math.NaN()} {
		if _, err := DefaultParams(10, 3, alpha); err == nil {
			t.Errorf("alpha %v was taken", alpha)
		}
	}
}
