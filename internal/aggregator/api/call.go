package api

import (
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
)

const (
	defaultPage = 100
	maxPage     = 10_000
	// pageText ends a page early, once the labels or reasons of its items have so many bytes.
	pageText = 1 << 20
	maxWait  = time.Minute
)

// call is a request, and who sent it. The methods that read a parameter return
// the default for a bad one and set invalid, which a handler checks once.
type call struct {
	*http.Request
	writer  http.ResponseWriter
	query   url.Values
	token   string
	who     principal.Identity
	invalid error
	// public says that the route needs no token.
	public bool
	// content is a POST's body, and received is when it was read, before its barrier.
	content  []byte
	received time.Time
	// packed has the whole body of a large edit, of which content is then only the start.
	packed *packedBody
	// releaseBody gives back the room that a large body holds, and claim is what the answer holds of server.room.
	releaseBody func()
	claim       claim
}

// changes reports whether the request asks for a change.
func (c *call) changes() bool { return c.Method == http.MethodPost || c.Method == http.MethodPatch }

func (c *call) reject(format string, args ...any) {
	if c.invalid == nil {
		c.invalid = refuse(http.StatusBadRequest, format, args...)
	}
}

func (c *call) whole(name, text string, least, most int64) int64 {
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil || n < least || n > most {
		if most == maxNumber {
			c.reject("%s must be a whole number, %d or more, not %.40q", name, least, text)
		} else {
			c.reject("%s must be a whole number from %d to %d, not %.40q", name, least, most, text)
		}
		return least
	}
	return n
}

// maxNumber leaves room to add one.
const maxNumber = math.MaxInt64 - 1

// pathNumber reads a number from the path.
func (c *call) pathNumber(name string) int64 { return c.whole(name, c.PathValue(name), 0, maxNumber) }

// number reads an optional number from the query.
func (c *call) number(name string, otherwise int64) int64 {
	if c.query.Get(name) == "" {
		return otherwise
	}
	return c.whole(name, c.query.Get(name), 0, maxNumber)
}

func (c *call) limit() int {
	if c.query.Get("limit") == "" {
		return defaultPage
	}
	return int(c.whole("limit", c.query.Get("limit"), 1, maxPage))
}

func (c *call) flag(name string) bool {
	text := c.query.Get(name)
	set, err := strconv.ParseBool(text)
	if text != "" && err != nil {
		c.reject("%s must be true or false, not %.40q", name, text)
	}
	return set
}

// time reads an optional time. It is zero if absent.
func (c *call) time(name string) time.Time {
	text := c.query.Get(name)
	t, err := time.Parse(time.RFC3339, text)
	if text != "" && err != nil {
		c.reject("%s must be a time such as 2027-01-05T12:00:00Z, not %.40q", name, text)
	}
	return t
}

// wait reads how long a poll may last, and gives the answer that much longer.
func (c *call) wait() time.Duration {
	text := c.query.Get("wait")
	if text == "" {
		return 0
	}
	wait, err := time.ParseDuration(text)
	if err != nil {
		wait, err = time.ParseDuration(text + "s")
	}
	if err != nil || wait < 0 || wait > maxWait {
		c.reject("wait must be a duration from 0s to %.0fs, such as 20s, not %.40q", maxWait.Seconds(), text)
		return 0
	}
	allow(c.writer, wait+partTimeout)
	return wait
}

// key is the sender's own name for a request, if it gave one.
func (c *call) key() string { return c.Header.Get(client.KeyHeader) }

// period reads the optional times from and to.
func (c *call) period() (from, to time.Time) {
	from, to = c.time("from"), c.time("to")
	if !to.IsZero() && to.Before(from) {
		c.reject("to is before from")
	}
	return from, to
}

// choice checks that a parameter's value, unless empty, is one of the options.
func choice[T ~string](c *call, name, value string, options ...T) T {
	if value != "" && !slices.Contains(options, T(value)) {
		c.reject("%s must be one of %v, not %.40q", name, options, value)
	}
	return T(value)
}
