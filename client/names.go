package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

const (
	// NamesPerPage is the length of each page of /v1/names but the last.
	NamesPerPage = 1 << 18
	// NamesHeader gives the version of the names that a compact set refers to.
	NamesHeader = "Quorvet-Names"
)

// NameCache holds the names of a cluster's lines, which compact sets refer to by number. It takes
// four bytes a line more than the names. The zero value is ready, and clients of one cluster may share one.
type NameCache struct {
	table atomic.Pointer[nameTable]

	once    sync.Once
	loading chan struct{} // holds a value while a client loads
}

// nameTable never changes. Within one version, names are only added.
type nameTable struct {
	version string
	total   int
	pages   []namePage
}

type namePage struct {
	text string
	// starts ends with the length of text.
	starts []uint32
}

func (t *nameTable) name(line uint32) string {
	page, i := &t.pages[line/NamesPerPage], line%NamesPerPage
	return page.text[page.starts[i]:page.starts[i+1]]
}

func (t *nameTable) has(version string, lines int) bool {
	return t != nil && (version == "" || t.version == version) && t.total >= lines
}

// LoadNames fetches the lines' names, unless they are cached. From then on, sets come in
// their compact form: about a byte an alert, in place of 40. Names added later are fetched on need.
func (c *Client) LoadNames(ctx context.Context) error {
	_, err := c.namesFor(ctx, "", 0)
	return err
}

// keepLoadingNames tries until it succeeds. Until then sets come as JSON, which also shows any error.
func (c *Client) keepLoadingNames(ctx context.Context) {
	for c.LoadNames(ctx) != nil && ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
}

// namesFor returns at least so many names of a version, or of any if that is empty.
func (c *Client) namesFor(ctx context.Context, version string, lines int) (*nameTable, error) {
	n := c.names
	if table := n.table.Load(); table.has(version, lines) {
		return table, nil
	}
	n.once.Do(func() { n.loading = make(chan struct{}, 1) })
	select {
	case n.loading <- struct{}{}:
		defer func() { <-n.loading }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	for range c.addresses.list() {
		table := n.table.Load()
		if table.has(version, lines) {
			return table, nil
		}
		table, err := c.extendNames(ctx, table, version)
		if err != nil {
			return nil, err
		}
		if n.table.Store(table); table.has(version, lines) {
			return table, nil
		}
		c.moveOn() // That replica is behind.
	}
	return nil, fmt.Errorf("%w: none has the names of the set's lines", ErrUnavailable)
}

// extendNames keeps the full pages of a table, if it is of the version, and fetches the rest.
func (c *Client) extendNames(ctx context.Context, old *nameTable, version string) (*nameTable, error) {
	table := new(nameTable)
	if old != nil && old.version == version {
		table.version, table.pages = version, slices.Clone(old.pages[:old.total/NamesPerPage])
	}
	for {
		body, err := c.Raw(ctx, fmt.Sprint("/v1/names/", len(table.pages)))
		if err != nil {
			return nil, err
		}
		page, pageVersion, err := parseNames(unsafe.String(unsafe.SliceData(body), len(body)))
		if err != nil {
			return nil, err
		}
		if len(table.pages) > 0 && pageVersion != table.version {
			return nil, fmt.Errorf("%w: the cluster was restored while its names were read", ErrUnavailable)
		}
		count := len(page.starts) - 1
		table.version, table.total, table.pages = pageVersion, len(table.pages)*NamesPerPage+count, append(table.pages, page)
		if count < NamesPerPage {
			return table, nil
		}
	}
}

func parseNames(body string) (page namePage, version string, err error) {
	var heading struct {
		Version      string
		First, Total int
	}
	head, rest, ok := strings.Cut(body, `,"names":[`)
	ok = ok && json.Unmarshal([]byte(head+"}"), &heading) == nil
	text := make([]byte, 0, len(rest))
	page.starts = make([]uint32, 1, 1+max(0, min(heading.Total-heading.First, NamesPerPage)))
	for ok && strings.HasPrefix(rest, `"`) {
		var name string
		name, rest, ok = parseString(rest)
		text, rest = append(text, name...), strings.TrimPrefix(rest, ",")
		page.starts = append(page.starts, uint32(len(text)))
	}
	if page.text = string(text); !ok || rest != "]}\n" || len(page.starts) > NamesPerPage+1 {
		return page, "", errors.New("unreadable page of names")
	}
	return page, heading.Version, nil
}
