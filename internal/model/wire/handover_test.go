package wire

import (
	"strings"
	"testing"
)

func TestAMalformedHandoverIsRefused(t *testing.T) {
	for body, want := range map[string]string{
		`{"asked": [-1]}`: "cannot unmarshal",
		`{"asked": [` + strings.Repeat("1,", MaxAsked) + `1]}`:                   "at most 256 lines",
		`{"answers": {"1": {"baselines": [{"metric": "snr", "noise": -1}]}}}`:    `"snr" is out of range`,
		`{"answers": {"1": {"baselines": [{"metric": "snr", "usual": 1e308}]}}}`: `"snr" is out of range`,
	} {
		if _, err := DecodeHandover([]byte(body)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40s: got %v, want %q", body, err, want)
		}
	}
}
