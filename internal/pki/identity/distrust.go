package identity

import (
	"crypto/x509"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/quorvet/quorvet/internal/model/principal"
)

// These begin the lines of ca.pem that name an aggregator by its index. Other programs skip such text (RFC 7468, section 2).
const (
	removedPrefix = "Removed aggregator:"
	// After the index comes the Issued of its oldest valid certificate.
	renewedPrefix = "Renewed aggregator:"
)

// These carry the cluster's Distrust, and its proof, on the API's answers.
const (
	DistrustHeader = "Quorvet-Distrust"
	ProofHeader    = "Quorvet-Distrust-Proof"
)

// Distrust says which aggregators' certificates no longer count, although they have not expired.
// It gives, by index, the Issued of the oldest that does. No index is used twice, so it only grows.
type Distrust map[int]int64

// never is the entry of a removed aggregator.
const never = math.MaxInt64

// NewDistrust joins the aggregators that were removed to those whose renewal was finished.
func NewDistrust(removed []int, renewed map[int]int64) Distrust {
	d := Distrust{}
	maps.Copy(d, renewed)
	for _, index := range removed {
		d[index] = never
	}
	return d
}

// With returns all that either distrusts.
func (d Distrust) With(more Distrust) Distrust {
	all := NewDistrust(nil, d)
	for index, oldest := range more {
		all[index] = max(all[index], oldest)
	}
	return all
}

// Within returns what both distrust.
func (d Distrust) Within(other Distrust) Distrust {
	both := Distrust{}
	for index, oldest := range d {
		if oldest = min(oldest, other[index]); oldest > 0 {
			both[index] = oldest
		}
	}
	return both
}

// Covers reports whether d distrusts all that another does.
func (d Distrust) Covers(other Distrust) bool {
	for index, oldest := range other {
		if d[index] < oldest {
			return false
		}
	}
	return true
}

// Removed returns the indexes of the aggregators that have left, in order.
func (d Distrust) Removed() []int {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d)), func(index int) bool { return d[index] != never })
}

// Check refuses a server's certificate if it is distrusted. source says who distrusts it.
func (d Distrust) Check(cert *x509.Certificate, source string) error {
	who, _ := subject(cert)
	index, _ := strconv.Atoi(who.Name) // The authority names every aggregator by its index.
	switch {
	case who.Role != principal.Aggregator || Issued(cert) >= d[index]:
		return nil
	case d[index] == never:
		return fmt.Errorf("the server is aggregator %d, which %s lists as removed", index, source)
	default:
		return fmt.Errorf("the server has an old certificate of aggregator %d, which %s lists as renewed", index, source)
	}
}

// String gives the form of DistrustHeader, such as "0,2@1799409600".
func (d Distrust) String() string {
	var entries []string
	for _, index := range slices.Sorted(maps.Keys(d)) {
		entries = append(entries, d.entry(index, "@"))
	}
	return strings.Join(entries, ",")
}

func (d Distrust) entry(index int, separator string) string {
	if d[index] == never {
		return strconv.Itoa(index)
	}
	return fmt.Sprintf("%d%s%d", index, separator, d[index])
}

// ParseDistrust is the inverse of String. It skips what it cannot read.
func ParseDistrust(text string) Distrust {
	d := Distrust{}
	for entry := range strings.SplitSeq(text, ",") {
		d.add(strings.Split(entry, "@"))
	}
	return d
}

// add takes an index, alone or with a time.
func (d Distrust) add(fields []string) {
	if len(fields) != 1 && len(fields) != 2 {
		return
	}
	index, err := strconv.Atoi(fields[0])
	oldest := int64(never)
	if err == nil && len(fields) == 2 {
		oldest, err = strconv.ParseInt(fields[1], 10, 64)
	}
	if err == nil {
		d[index] = max(d[index], oldest)
	}
}

// DistrustIn returns what the text of a ca.pem distrusts.
func DistrustIn(ca []byte) Distrust {
	d := Distrust{}
	for line := range strings.Lines(string(ca)) {
		for prefix, count := range map[string]int{removedPrefix: 1, renewedPrefix: 2} {
			if text, found := strings.CutPrefix(strings.TrimSpace(line), prefix); found && len(strings.Fields(text)) == count {
				d.add(strings.Fields(text))
			}
		}
	}
	return d
}

// AddTo returns the text of a ca.pem that distrusts this too.
func (d Distrust) AddTo(ca []byte) []byte {
	had := DistrustIn(ca)
	for _, index := range slices.Sorted(maps.Keys(d)) {
		prefix := renewedPrefix
		if d[index] == never {
			prefix = removedPrefix
		}
		if d[index] > had[index] {
			ca = fmt.Appendf(nil, "%s %s\n%s", prefix, d.entry(index, " "), ca)
		}
	}
	return ca
}
