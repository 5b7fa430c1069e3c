package topology

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
	"unsafe"
)

// MaxNameLength is the most bytes in the name of a line, place, host or collector.
const MaxNameLength = 255

// CheckName refuses text that could not be shown or typed as one name.
func CheckName(name string) error {
	switch {
	case name == "":
		return errors.New("the name is empty")
	case len(name) > MaxNameLength:
		return fmt.Errorf("the name %.20q... is longer than %d bytes", name, MaxNameLength)
	case !utf8.ValidString(name):
		return fmt.Errorf("the name %q is not UTF-8", name)
	case strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("the name %q has a control character", name)
	}
	return nil
}

// nameList holds many names in three allocations that the garbage
// collector need not scan. Bytes are only ever appended to text.
type nameList struct {
	text []byte
	// blocks has where each block of names starts in text, and ends where each name ends within its block.
	blocks []uint32
	ends   []uint16
}

// namesPerBlock names of the greatest length still end within 16 bits.
const namesPerBlock = 256

func (l *nameList) len() int { return len(l.ends) }

func (l *nameList) add(name string) uint32 {
	l.text = append(l.text, name...)
	return l.mark(len(l.text)-len(name), len(l.text))
}

// mark adds the name that lies between two positions of the text.
func (l *nameList) mark(start, end int) uint32 {
	id := len(l.ends)
	if id%namesPerBlock == 0 {
		l.blocks = append(l.blocks, uint32(start))
	}
	l.ends = append(l.ends, uint16(uint32(end)-l.blocks[id/namesPerBlock]))
	return uint32(id)
}

// clip returns the list, such that adding to it leaves l alone.
func (l *nameList) clip() nameList {
	return nameList{slices.Clip(l.text), slices.Clip(l.blocks), slices.Clip(l.ends)}
}

func (l *nameList) at(id uint32) string { return l.span(id, id) }

// span returns the names from one to another of the same block.
func (l *nameList) span(id, last uint32) string {
	var start uint16
	if id%namesPerBlock > 0 {
		start = l.ends[id-1]
	}
	name := l.text[l.blocks[id/namesPerBlock]:][start:l.ends[last]]
	return unsafe.String(unsafe.SliceData(name), len(name))
}

const namesPerPage = 1 << 14

// pagedNames never copies more than a page in order to grow, so that tens of
// millions of names need no room for a second copy.
type pagedNames struct {
	pages []nameList
	count uint32
}

func (p *pagedNames) len() int { return int(p.count) }

func (p *pagedNames) add(name string) uint32 {
	id := p.count
	if id%namesPerPage == 0 {
		p.pages = append(p.pages, nameList{ends: make([]uint16, 0, namesPerPage)})
	}
	page := &p.pages[id/namesPerPage]
	if page.add(name); page.len() == namesPerPage {
		page.text = bytes.Clone(page.text) // It needs no spare capacity now.
	}
	p.count++
	return id
}

func (p *pagedNames) at(id uint32) string { return p.pages[id/namesPerPage].at(id % namesPerPage) }

// fork returns the list, such that adding to it leaves p alone.
func (p *pagedNames) fork() pagedNames {
	pages := slices.Clone(p.pages)
	if last := len(pages) - 1; last >= 0 {
		pages[last] = pages[last].clip()
	}
	return pagedNames{pages, p.count}
}
