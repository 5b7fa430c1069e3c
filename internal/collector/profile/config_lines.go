package profile

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"go.yaml.in/yaml/v3"
)

// keyLines finds where a key stands in a config, for a message about its value.
type keyLines struct {
	text []byte
	// written has the key with braces that each name came from.
	written map[string]string
}

func (k keyLines) ofMetric(name string) int { return k.of("metrics", cmp.Or(k.written[name], name)) }

// of returns the line of the innermost of some nested keys that it finds.
func (k keyLines) of(keys ...string) (line int) {
	var document yaml.Node
	if yaml.Unmarshal(k.text, &document) != nil || len(document.Content) == 0 {
		return 1
	}
	pairs, line := document.Content[0].Content, 1
	for _, key := range keys {
		for i := 0; i+1 < len(pairs); i += 2 {
			if pairs[i].Value == key {
				line, pairs = pairs[i].Line, pairs[i+1].Content
				break
			}
		}
	}
	return line
}

// refuseMore finds a further document that is not empty, as in two files that were joined. Nothing would read it.
func refuseMore(decoder *yaml.Decoder) error {
	for {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case len(document.Content) > 0 && document.Content[0].Tag != "!!null":
			return fmt.Errorf("line %d: a second document begins: join it to the first", document.Line)
		}
	}
}
