package api

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/quorvet/quorvet/internal/aggregator/budget"
)

const (
	// maxChangeBytes bounds the JSON of a POST.
	maxChangeBytes = 1 << 20
	changeTimeout  = 10 * time.Second
	// maxDepth bounds how its lists and objects nest. The deepest in use, a put's labels, is at 4.
	maxDepth = 8
	// bytesPerPut is what an edit may have for each of the cluster's lines, so that one can name them all.
	bytesPerPut = 128
	// largeChangeRoom is shared by the bodies over maxChangeBytes, until they are answered. One that is larger still runs alone.
	largeChangeRoom = 32 << 20
)

// receive reads a POST's body. Only then does the server notice if the sender has gone.
func (s *server) receive(c *call) error {
	limit, timeout := int64(maxChangeBytes), changeTimeout
	if c.URL.Path == changesPath || c.URL.Path == inventoryPath {
		limit, timeout = maxInventoryBytes, adminTimeout
	}
	if lines := s.Store.Head().Current; c.URL.Path == inventoryPath && lines != nil {
		limit = max(limit, bytesPerPut*int64(lines.Inventory.Count()))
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
		charged := s.Memory.Charge(min(cmp.Or(max(c.ContentLength, 0), limit), budget.MostForEdit))
		c.releaseBody = func() {
			charged()
			s.largeChanges.Release(size)
		}
		if c.URL.Path == inventoryPath {
			c.packed, err = pack(io.MultiReader(bytes.NewReader(content.Bytes()), body))
		} else {
			content.Grow(max(0, int(c.ContentLength)-content.Len()) + bytes.MinRead)
			_, err = content.ReadFrom(body)
		}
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
	c.decodeText(c.content, change, err)
	for _, name := range required {
		if !stated[name] {
			c.reject("the body needs %q", name)
		}
	}
}

// decodeNothing is decode for a change that has no members. Its body may be left out.
func (c *call) decodeNothing() {
	if len(bytes.TrimSpace(c.content)) > 0 {
		c.decode(new(struct{}))
	}
}

// statedMembers says which of some names an object has with a value other than null.
func statedMembers(text []byte, names []string) (map[string]bool, error) {
	stated := map[string]bool{}
	return stated, eachMember(bytes.NewBuffer(text), func(m member) {
		if slices.Contains(names, m.name) {
			stated[m.name] = m.kind != 'n'
		}
	})
}

// decodeText takes the outcome of eachMember on the same body.
func (c *call) decodeText(text []byte, change any, err error) {
	if err == nil {
		err = json.Unmarshal(text, change, jsonv1.DefaultOptionsV1(), json.RejectUnknownMembers(true))
	}
	if err != nil {
		c.reject("the body is not the JSON that this path takes: %v", err)
	}
}

// A member is one of a body's own. If its value is a list, that lies between two offsets.
type member struct {
	name     string
	kind     jsontext.Kind
	from, to int64
}

// eachMember visits them in one pass. It refuses deep nesting, and a null in a list, which Go would read as zero.
func eachMember(text io.Reader, visit func(member)) error {
	decoder := jsontext.NewDecoder(text, jsonv1.DefaultOptionsV1())
	var m member
	for {
		token, err := decoder.ReadToken()
		depth := decoder.StackDepth()
		switch within, position := decoder.StackIndex(depth); {
		case err != nil || depth == 0:
			return err
		case depth > maxDepth:
			return fmt.Errorf("it is nested over %d deep", maxDepth)
		case within == '[' && token.Kind() == 'n':
			return errors.New("a list holds null")
		case depth == 2 && position == 0:
			m.from = decoder.InputOffset() - 1
		case within != '{' || depth > 1 || position == 0:
		case position%2 == 1:
			m.name = token.String()
			m.kind = decoder.PeekKind()
		default:
			m.to = decoder.InputOffset()
			visit(m)
		}
	}
}
