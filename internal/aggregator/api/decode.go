package api

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

const (
	// maxChangeBytes bounds the JSON of a POST.
	maxChangeBytes = 1 << 20
	changeTimeout  = 10 * time.Second
	// maxDepth bounds how its lists and objects nest. The deepest in use, a put's labels, is at 4.
	maxDepth = 8
	// largeChangeRoom is shared by the bodies over maxChangeBytes, until they are answered. One that is larger still runs alone.
	largeChangeRoom = 32 << 20
)

// receive reads a POST's body. Only then does the server notice if the sender has gone.
func (s *server) receive(c *call) error {
	limit, timeout := int64(maxChangeBytes), changeTimeout
	if c.URL.Path == changesPath || c.URL.Path == inventoryPath {
		limit, timeout = maxInventoryBytes, adminTimeout
	}
	if c.URL.Path == changesPath && c.ContentLength <= maxFileBytes {
		limit = max(limit, c.ContentLength)
	}
	if c.public {
		limit = maxSignInBytes
	}
	control := http.NewResponseController(c.writer)
	_ = control.SetReadDeadline(time.Now().Add(timeout))
	var content bytes.Buffer
	body := http.MaxBytesReader(c.writer, c.Body, limit)
	size, err := content.ReadFrom(io.LimitReader(body, maxChangeBytes+1))
	if size > maxChangeBytes && c.ContentLength <= limit {
		if size = c.ContentLength; size < 0 {
			size = limit
		}
		// It cannot queue: its unread body would hold up the other requests on its connection.
		if size = min(size, largeChangeRoom); !s.largeChanges.TryAcquire(size) {
			return unavailable("this aggregator is busy with another large change: send this one again")
		}
		c.bodyRoom = size
		content.Grow(max(0, int(c.ContentLength)-content.Len()) + bytes.MinRead)
		_, err = content.ReadFrom(body)
	}
	c.content = content.Bytes()
	if _, large := errors.AsType[*http.MaxBytesError](err); large || c.ContentLength > limit {
		return refuse(http.StatusRequestEntityTooLarge, "the body is over %d bytes", limit)
	}
	if err != nil {
		return refuse(http.StatusBadRequest, "the body cannot be read: %v", err)
	}
	_ = control.SetReadDeadline(time.Time{})
	return nil
}

// decode reads a POST's JSON as encoding/json does, but in place: a change may be a gigabyte.
// An unknown member is refused: it may be a misspelt limit.
func (c *call) decode(change any, required ...string) {
	stated, err := statedMembers(c.content, required)
	if err == nil {
		err = json.Unmarshal(c.content, change, jsonv1.DefaultOptionsV1(), json.RejectUnknownMembers(true))
	}
	if err != nil {
		c.reject("the body is not the JSON that this path takes: %v", err)
	}
	for _, name := range required {
		if !stated[name] {
			c.reject("the body needs %q", name)
		}
	}
}

// statedMembers says, in one pass, which of some names an object has with a value other than null.
// It refuses deep nesting, and a null in a list, which Go would read as zero.
func statedMembers(text []byte, names []string) (map[string]bool, error) {
	decoder, stated := jsontext.NewDecoder(bytes.NewBuffer(text), jsonv1.DefaultOptionsV1()), map[string]bool{}
	for {
		token, err := decoder.ReadToken()
		depth := decoder.StackDepth()
		switch within, position := decoder.StackIndex(depth); {
		case err != nil || depth == 0:
			return stated, err
		case depth > maxDepth:
			return nil, fmt.Errorf("it is nested over %d deep", maxDepth)
		case within == '[' && token.Kind() == 'n':
			return nil, errors.New("a list holds null")
		case within == '{' && depth == 1 && position%2 == 1:
			if name := token.String(); slices.Contains(names, name) {
				stated[name] = decoder.PeekKind() != 'n'
			}
		}
	}
}
