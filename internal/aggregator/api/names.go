package api

import (
	"fmt"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/state"
)

// names serves one page of the names that compact sets refer to by number.
func (s *server) names(c *call) (any, error) {
	page, head := c.pathNumber("page"), s.Store.Head()
	if c.invalid != nil {
		return nil, c.invalid
	}
	if head.Current == nil {
		return nil, unavailable("the cluster is starting")
	}
	lines := head.Current.Inventory
	if page > int64(lines.Len()/client.NamesPerPage) {
		return nil, unavailable("this aggregator has no such page of names") // Another may be an epoch ahead.
	}
	first, version := int(page)*client.NamesPerPage, namesVersion(head)
	key := bodyKey{fmt.Sprint("names ", version, " ", lines.Len()), page, negotiate(c.Request)}
	return s.oldBody(c.Context(), key, func() (*body, error) {
		heading := fmt.Appendf(nil, `{"version":"%s","first":%d,"total":%d,"names":[`, version, first, lines.Len())
		return document{head: heading, items: min(client.NamesPerPage, lines.Len()-first), appendItem: func(dst []byte, i int) []byte {
			return appendString(dst, lines.Name(uint32(first+i)))
		}}.render(key.encoding), nil
	})
}

// namesVersion changes whenever a number may come to mean another line, which only a restore allows.
func namesVersion(h *state.Head) string { return fmt.Sprint(h.Cluster, "/", h.Lineage) }
