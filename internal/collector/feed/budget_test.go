package feed

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
)

func TestAPointThatAsksForTooMuchWorkSpoilsOnlyItself(t *testing.T) {
	long := strings.Repeat("x", 100_000)
	fields := func(n int) string { return strings.Repeat("v=1,", n-1) + "v=1" }
	for name, point := range map[string]string{
		"a long tag":         "m,line=B,note=" + long + " " + fields(500),
		"a long measurement": long + ",line=B " + fields(500),
		"many fields":        "m,line=A " + fields(maxFields+1),
	} {
		var sink recorder
		response := post(&sink, DefaultNaming(), "/write", []byte("m,line=A v=2\n"+point+"\nm,line=A,note="+long+" v=3"))
		if response.Code != http.StatusBadRequest || !slices.Equal(sink.samples, []string{"A m_v 2 now", "A m_v 3 now"}) {
			t.Errorf("%s: got %d, and took %d samples", name, response.Code, len(sink.samples))
		}
	}
}

func TestRemoteWriteIsChargedForTheLabelsThatItRefersTo(t *testing.T) {
	const pairs = 250
	refs := append([]byte{1, 2, 3, 4}, bytes.Repeat([]byte{5}, 2*pairs)...)
	affordable := writeBudget / (2 * pairs * maxLabelSize)
	body := slices.Concat(nested(slices.Clone(symbols), request2Symbol, make([]byte, maxLabelSize)), bytes.Repeat(promSeries2(1, refs...), 2*affordable))
	var sink recorder
	response := post(&sink, DefaultNaming(), "/api/v1/write", snappy.Encode(nil, body), second...)
	if response.Code != http.StatusBadRequest || len(sink.samples) == 0 || len(sink.samples) > affordable {
		t.Errorf("got %d, and took %d samples", response.Code, len(sink.samples))
	}
}

func TestAnOpenQuoteSpoilsOnlyItsRow(t *testing.T) {
	for _, bad := range []string{`d="cut short`, `d="ends in \" 5`, `v=1,d="`} {
		for _, good := range []string{"", `,d="text"`, ",d=\"two\nrows\""} {
			var body string
			var want []string
			for i := range 6 {
				if i%3 == 1 {
					body += "m,line=B " + bad + "\n"
				}
				body, want = body+fmt.Sprintf("m,line=A v=%d%s\n", i, good), append(want, fmt.Sprintf("A m_v %d now", i))
			}
			if good == "" && strings.HasSuffix(bad, `="`) {
				continue // The second bad row closes the first one's quote, which makes a valid point.
			}
			var sink recorder
			response := post(&sink, DefaultNaming(), "/write", []byte(body))
			if !slices.Equal(sink.samples, want) || sink.dropped[Malformed] != 2 || !strings.Contains(response.Body.String(), "2 malformed") {
				t.Errorf("%q: took %q, and answered %s", body, sink.samples, response.Body)
			}
		}
	}
}

// Each of its samples would have the name hashed again.
func TestAVeryLongNameIsRefused(t *testing.T) {
	long := strings.Repeat("x", 1<<20)
	sink, errs := readRecords(Influx, DefaultNaming(), "m,line="+long+" value=1", long+",line=L1 value=1")
	if len(errs) != 2 || sink.dropped[Malformed] != 2 || !strings.Contains(errs[0].Error(), "over 4096 bytes") {
		t.Errorf("got %.300v", errs)
	}
}
