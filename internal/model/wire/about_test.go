package wire

import (
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/quorvet/quorvet/internal/model/fdr"
)

func FuzzAbout(f *testing.F) {
	long := strings.Repeat("é", 500)
	f.Add(About{Version: "0.5.0", Config: LocalConfig, Blind: [MaxBlindReasons]BlindReason{{7, "snr: it has stopped"}}}.Frame()[HeaderSize:])
	f.Add([]byte("\x1b[2J\u202e\u009b\xff\r\n\n-1\n\x00"))
	f.Add([]byte(strings.Repeat("x"+long+"\n", 20)))
	f.Fuzz(func(t *testing.T, body []byte) {
		a := DecodeAbout(body)
		for _, text := range []string{a.Version, a.Config, a.ConfigError, a.Blind[0].Why, a.Blind[1].Why, a.Blind[2].Why} {
			if len(text) > maxSentence || !utf8.ValidString(text) || strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
				t.Errorf("it says %q", text)
			}
		}
		if again := a.Frame()[HeaderSize:]; len(again) > maxAboutSize || DecodeAbout(again) != a {
			t.Errorf("%+v is sent as %q", a, again)
		}
	})
}

func FuzzBlindCountsWhatDecodingFinds(f *testing.F) {
	f.Add(AppendFindings(nil, &fdr.Report{}))
	f.Add(AppendFindings(nil, &fdr.Report{Lines: []uint32{1, 2, 3, 400}, P: make([]fdr.P, 4), NoData: []uint32{0, 7, 8, 900}}))
	f.Add([]byte{200, 1, 1})
	f.Fuzz(func(t *testing.T, findings []byte) {
		var r fdr.Report
		if blind := Findings(findings).Blind(); blind < 0 || Findings(findings).Decode(&r, 1000) == nil && blind != len(r.NoData) {
			t.Errorf("%d lines are blind in %+v", blind, r)
		}
	})
}
