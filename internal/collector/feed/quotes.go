package feed

import "bytes"

// pointEnd returns the size of the point that begins text, if quoted text takes it past its first row of so many bytes.
// Otherwise it returns the row's size. The row must have been masked. It also says how much it has read.
func pointEnd(text []byte, row int) (size, read int) {
	at := row - len(bytes.TrimLeft(text[:row], " "))
	if text[at] == '#' {
		return row, 0
	}
	for inFields, quoted := false, false; at < len(text); at++ {
		switch c := text[at]; {
		case c == '\\' && at+1 < len(text) && (quoted || bytes.IndexByte([]byte(" ,="), text[at+1]) >= 0):
			at++
		case quoted:
			quoted = c != '"'
		case c == '\n':
			return at + 1, at
		case c == ' ':
			inFields = true
		case c == '=' && inFields && at+1 < len(text) && text[at+1] == '"':
			quoted, at = true, at+1
		}
		if at+1 >= len(text) && quoted {
			return row, at
		}
	}
	return len(text), at
}
