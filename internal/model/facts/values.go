package facts

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/quorvet/quorvet/internal/support/table"
)

// An Address is where a line is probed: an IP address in 16 bytes, and a port or 0. The zero address is none.
type Address [18]byte

var broadcast = netip.AddrFrom4([4]byte{255, 255, 255, 255})

// ParseAddress reads IP or IP:PORT. Empty text is no address.
func ParseAddress(text string) (a Address, err error) {
	if text == "" {
		return a, nil
	}
	ip, err := netip.ParseAddr(text)
	if err != nil {
		both, err := netip.ParseAddrPort(text)
		if err != nil || both.Port() == 0 {
			return a, fmt.Errorf("address %.60q is not IP or IP:PORT, like 192.0.2.7 or [2001:db8::7]:443; rename the column if it holds something else", text)
		}
		ip = both.Addr()
		binary.BigEndian.PutUint16(a[16:], both.Port())
	}
	if ip = ip.Unmap(); ip.IsUnspecified() || ip.IsMulticast() || ip == broadcast || ip.Zone() != "" || ip.IsLinkLocalUnicast() {
		return a, fmt.Errorf("address %.60q is not that of one host, the same for every collector; leave it empty if the line has none", text)
	}
	*(*[16]byte)(a[:16]) = ip.As16()
	return a, nil
}

func (a Address) ip() [16]byte { return [16]byte(a[:16]) }

func (a Address) port() uint16 { return binary.BigEndian.Uint16(a[16:]) }

// Covers reports whether another address is the same, or one of its ports.
func (a Address) Covers(other Address) bool {
	return a == other || a.port() == 0 && a.ip() == other.ip()
}

func (a Address) String() string {
	ip := netip.AddrFrom16(a.ip()).Unmap()
	switch {
	case a == Address{}:
		return ""
	case a.port() == 0:
		return ip.String()
	}
	return netip.AddrPortFrom(ip, a.port()).String()
}

// Since is when a line got its address, in Unix milliseconds. Zero is unknown.
type Since int64

// earliestSince is in 1998. A smaller number of Unix seconds is more likely an age, or a date with no marks.
const earliestSince = 9e8

// ParseSince reads a time with its zone, or Unix time. Empty text is unknown.
func ParseSince(text string, now time.Time) (Since, error) {
	if text == "" {
		return 0, nil
	}
	at, local, err := table.ParseTime(strings.ToUpper(text))
	switch {
	case err != nil:
		return 0, fmt.Errorf("address_since %w; leave it empty if it is not known", err)
	case local:
		return 0, fmt.Errorf("address_since %.60q has no zone; write it like 2026-03-01T14:05:00Z", text)
	case at.Unix() < earliestSince:
		return 0, fmt.Errorf("address_since %.60q is in the year %d; leave it empty if it is not known", text, at.Year())
	}
	if at.Sub(now) > time.Minute { // It would keep the address from every line that really gets it meanwhile.
		return 0, fmt.Errorf("address_since %.60q is in the future; check its zone, and the sender's clock", text)
	}
	return Since(at.UnixMilli()), nil
}

func (s Since) String() string {
	if s == 0 {
		return ""
	}
	return time.UnixMilli(int64(s)).UTC().Format(time.RFC3339Nano)
}

// A PingLimit is the pings a second that a line's modem answers, in thousandths. Zero is unknown.
type PingLimit uint32

// The range of a ping limit, in pings a second.
const (
	LeastPings = 0.01
	MostPings  = 1_000_000
)

const pingLimitUnit = 1000

// NewPingLimit returns the limit of so many pings a second, if that is in range.
func NewPingLimit(pings float64) (PingLimit, bool) {
	return PingLimit(math.Round(pings * pingLimitUnit)), pings >= LeastPings && pings <= MostPings
}

// PerSecond returns the pings a second, or 0 if they are not known.
func (l PingLimit) PerSecond() float64 { return float64(l) / pingLimitUnit }

// A Label is anything else that the operator says of a line, such as its cable or its customer.
type Label struct{ Name, Value string }

// The limits of labels: how many names a cluster may use at a time, and the bytes in a name and in a value.
const (
	MaxLabelNames = 64
	maxLabelName  = 255
	maxLabelValue = 1024
)

// LabelName returns a column's name as a label's: in lower case, with an underscore for each run of spaces, hyphens and points.
func LabelName(column string) (string, error) {
	words := strings.FieldsFunc(column, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune("_-.\ufeff", r) })
	name := strings.ToLower(strings.Join(words, "_"))
	if name == "" || len(name) > maxLabelName || !utf8.ValidString(column) || strings.ContainsFunc(name, unicode.IsControl) || strings.Contains(name, "=") {
		return "", fmt.Errorf("%.60q cannot name a label: use 1 to %d bytes of UTF-8 text with no = sign", column, maxLabelName)
	}
	return name, nil
}

// NewLabel checks a label's value, and puts it on one line. The name is one that LabelName returned.
func NewLabel(name, value string) (Label, error) {
	if strings.ContainsFunc(value, unicode.IsSpace) {
		value = strings.Join(strings.Fields(value), " ")
	}
	if len(value) > maxLabelValue || !utf8.ValidString(value) || strings.ContainsFunc(value, unicode.IsControl) {
		return Label{}, fmt.Errorf("%s %.60q cannot be a label: use at most %d bytes of UTF-8 text", name, value, maxLabelValue)
	}
	return Label{name, value}, nil
}
