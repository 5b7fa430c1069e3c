package wire

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
)

// AssignmentJSON turns the body of a KindAssignment frame into the answer to GET /v1/assignment, far quicker
// than encoding that anew. It adds what frames leave to Status: Decided, and the Faulty of each duty.
func AssignmentJSON(body []byte, decided int64, faulty, faultyNext []string) ([]byte, error) {
	text, err := decompressor.DecodeAll(body, nil)
	if err != nil {
		return nil, err
	}
	// A quote inside a string is escaped, so no name can be taken for one of these keys.
	const undecided, next = `"decided":0`, `"next":{`
	before, after, _ := bytes.Cut(text[1:], []byte(undecided))
	between, duty, hasNext := bytes.Cut(after, []byte(next))
	parts := [][]byte{[]byte("{"), faultyField(faulty), before, fmt.Appendf(nil, `"decided":%d`, decided), between}
	if hasNext {
		parts = append(parts, []byte(next), faultyField(faultyNext), duty)
	}
	return slices.Concat(append(parts, []byte("\n"))...), nil
}

func faultyField(lines []string) []byte {
	if len(lines) == 0 {
		return nil
	}
	names, _ := json.Marshal(lines) // Strings always encode.
	return fmt.Appendf(nil, `"faulty":%s,`, names)
}
