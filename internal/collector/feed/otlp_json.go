package feed

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	metricspb "go.opentelemetry.io/proto/slim/otlp/metrics/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// OTLP's JSON is turned into protobuf, so that one parser serves both. protojson defines how, but it builds every
// message in memory. So a transcoder takes the plain JSON that exporters send, and leaves all else, errors included, to protojson.

// maxJSONValues bounds the memory of a write in JSON, which may be decoded whole.
const maxJSONValues = 1 << 20

// pointDepth is how many messages hold a point.
const pointDepth = 5

// An attribute's value is 3 messages deeper, and each map in it adds 3 more.
const jsonDepth = pointDepth + 3 + 3*maxNesting

var errTooManyValues = &refusal{http.StatusRequestEntityTooLarge,
	fmt.Sprintf("a write in JSON may hold %d objects and commas: send smaller batches, or protobuf", maxJSONValues)}

func parseOTLPJSON(body []byte, b *batch) (rejected tally, err error) {
	if bytes.Count(body, []byte("{"))+bytes.Count(body, []byte(",")) > maxJSONValues {
		return rejected, errTooManyValues
	}
	body = bytes.TrimPrefix(body, []byte("\ufeff"))
	defer b.transcoder.release()
	if b.transcoder.request(body) {
		return (&otlpParser{batch: b, attributesInJSON: true}).parse(b.transcoder.out)
	}
	if body, err = decodeJSON(body, new(metricspb.MetricsData), jsonDepth); err != nil {
		return rejected, err
	}
	return parseOTLP(body, b)
}

// decodeJSON returns a message as protobuf.
func decodeJSON(text []byte, message proto.Message, depth int) ([]byte, error) {
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: depth}).Unmarshal(text, message); err != nil {
		return nil, fmt.Errorf("not OTLP metrics in JSON: %.200s", err.Error())
	}
	return proto.Marshal(message)
}

// addJSONAttributes takes the list that a transcoder left in a point.
func (p *otlpParser) addJSONAttributes(list []byte) error {
	point, err := decodeJSON(fmt.Appendf(nil, `{"attributes":%s}`, list), new(metricspb.NumberDataPoint), jsonDepth-pointDepth)
	if err != nil {
		return err
	}
	return each(point, pointAttributes, p.addAttribute)
}

// A schema lists a message's fields. It is read once from the descriptors, which are slow to ask.
type schema struct{ fields []schemaField }

type schemaField struct {
	name, jsonName string
	number         protowire.Number
	kind           protoreflect.Kind
	repeated       bool
	excludes       uint64 // a bit that it shares with the fields that may not come with it
	staysJSON      bool
	message        *schema
	enum           protoreflect.EnumDescriptor
}

func schemaOf(message protoreflect.MessageDescriptor, known map[protoreflect.FullName]*schema) *schema {
	if s := known[message.FullName()]; s != nil {
		return s
	}
	s := new(schema)
	known[message.FullName()] = s
	for i := range message.Fields().Len() {
		d := message.Fields().Get(i)
		f := schemaField{name: string(d.Name()), jsonName: d.JSONName(), number: d.Number(), kind: d.Kind(), repeated: d.IsList(), excludes: 1 << i, enum: d.Enum()}
		if oneOf := d.ContainingOneof(); oneOf != nil {
			f.excludes = 1 << oneOf.Fields().Get(0).Index()
		}
		// A map in an attribute is known by the hash of its protobuf, which must not depend on the order of the JSON. So it gets no schema.
		if f.kind == protoreflect.MessageKind && d.Message().Name() != "KeyValueList" {
			f.message = schemaOf(d.Message(), known)
		}
		f.staysJSON = message.Name() == "NumberDataPoint" && f.number == pointAttributes
		s.fields = append(s.fields, f)
	}
	return s
}

func (s *schema) find(name []byte) *schemaField {
	for i := range s.fields {
		if f := &s.fields[i]; string(name) == f.jsonName || string(name) == f.name {
			return f
		}
	}
	return nil
}

// A transcoder writes JSON as protobuf, with no garbage. Its methods report whether they could.
// It copies a point's attributes as they are, since only those of a new series need be read.
type transcoder struct {
	schema *schema
	source bytes.Buffer
	in     jsontext.Decoder
	out    []byte
}

func (t *transcoder) request(body []byte) bool {
	if t.schema == nil {
		t.schema = schemaOf(new(metricspb.MetricsData).ProtoReflect().Descriptor(), map[protoreflect.FullName]*schema{})
	}
	t.source, t.out = *bytes.NewBuffer(body), t.out[:0]
	t.in.Reset(&t.source, jsontext.AllowDuplicateNames(true)) // message finds them for less.
	return t.message(t.schema) && len(bytes.TrimLeft(body[t.in.InputOffset():], " \t\r\n")) == 0
}

// release lets go of an unusually large request.
func (t *transcoder) release() {
	if t.in.InputOffset()+int64(len(t.in.UnreadBuffer())) > keptBytes {
		*t = transcoder{schema: t.schema}
	}
}

// take reads the next token if it is of some kind.
func (t *transcoder) take(kind jsontext.Kind) bool {
	if t.in.PeekKind() != kind {
		return false
	}
	_, err := t.in.ReadToken()
	return err == nil
}

func (t *transcoder) message(s *schema) bool {
	if s == nil || t.in.StackDepth() >= jsonDepth || !t.take('{') {
		return false
	}
	for seen := uint64(0); !t.take('}'); {
		name, err := t.in.ReadValue()
		if err != nil {
			return false
		}
		switch f := s.find(unquoted(name)); {
		case f == nil && t.in.SkipValue() == nil:
		case f == nil || seen&f.excludes != 0 || !t.field(f):
			return false
		default:
			seen |= f.excludes
		}
	}
	return true
}

func (t *transcoder) field(f *schemaField) bool {
	if !f.repeated || f.staysJSON {
		return t.value(f)
	}
	ok := t.take('[')
	for ok && !t.take(']') {
		ok = t.value(f)
	}
	return ok
}

func (t *transcoder) value(f *schemaField) bool {
	if f.kind != protoreflect.MessageKind || f.staysJSON {
		value, err := t.in.ReadValue()
		return err == nil && t.scalar(f, value)
	}
	t.out = append(t.tagged(f, protowire.BytesType), 0) // Most sizes take this one byte.
	start := len(t.out)
	ok := t.message(f.message)
	var size [binary.MaxVarintLen64]byte
	t.out = slices.Replace(t.out, start-1, start, protowire.AppendVarint(size[:0], uint64(len(t.out)-start))...)
	return ok
}

func (t *transcoder) tagged(f *schemaField, kind protowire.Type) []byte {
	return protowire.AppendTag(t.out, f.number, kind)
}

func (t *transcoder) scalar(f *schemaField, value jsontext.Value) bool {
	switch kind := value.Kind(); {
	case f.staysJSON && kind == '[':
		t.out = protowire.AppendBytes(t.tagged(f, protowire.BytesType), value)
	case f.kind == protoreflect.StringKind && kind == '"':
		t.out = protowire.AppendBytes(t.tagged(f, protowire.BytesType), unquoted(value))
	case f.kind == protoreflect.BytesKind && kind == '"':
		return f.number != valueBytes // The others are an exemplar's ids, which nothing reads.
	case f.kind == protoreflect.BoolKind && (kind == 't' || kind == 'f'):
		t.out = protowire.AppendVarint(t.tagged(f, protowire.VarintType), protowire.EncodeBool(kind == 't'))
	case f.kind == protoreflect.EnumKind && kind == '"':
		named := f.enum.Values().ByName(protoreflect.Name(unquoted(value)))
		return named != nil && t.number(f, strconv.AppendInt(nil, int64(named.Number()), 10))
	case kind == '"':
		return t.number(f, value[1:len(value)-1])
	default:
		return t.number(f, value)
	}
	return true
}

func (t *transcoder) number(f *schemaField, text []byte) bool {
	switch f.kind {
	case protoreflect.DoubleKind:
		n, err := strconv.ParseFloat(string(text), 64)
		t.out = protowire.AppendFixed64(t.tagged(f, protowire.Fixed64Type), math.Float64bits(n))
		return err == nil
	case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind:
		n, err := strconv.ParseInt(string(text), 10, 64)
		t.out = protowire.AppendFixed64(t.tagged(f, protowire.Fixed64Type), uint64(n))
		return err == nil && (n >= 0 || f.kind == protoreflect.Sfixed64Kind)
	case protoreflect.EnumKind, protoreflect.Int64Kind, protoreflect.Uint32Kind:
		n, err := strconv.ParseInt(string(text), 10, 64)
		t.out = protowire.AppendVarint(t.tagged(f, protowire.VarintType), uint64(n))
		return err == nil && (uint64(n) <= math.MaxInt32 || f.kind == protoreflect.Int64Kind)
	default:
		return false
	}
}
