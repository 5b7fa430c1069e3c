package feed

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"strings"

	exportpb "go.opentelemetry.io/proto/slim/otlp/collector/metrics/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

const (
	otlpPath = "/v1/metrics"
	jsonType = "application/json"
)

// An otlpEncoding reads requests, and writes the answers to them.
type otlpEncoding struct {
	media   string
	parse   func([]byte, *batch) (tally, error)
	marshal func(proto.Message) ([]byte, error)
	// status returns a google.rpc.Status. OTLP uses only its message, which is not worth another module.
	status func(message string) []byte
}

var (
	otlpProtobuf = otlpEncoding{protobuf, parseOTLP, proto.Marshal, func(message string) []byte {
		const statusMessage = 2
		return protowire.AppendString(protowire.AppendTag(nil, statusMessage, protowire.BytesType), message)
	}}
	otlpJSON = otlpEncoding{jsonType, parseOTLPJSON, protojson.Marshal, func(message string) []byte {
		text, _ := json.Marshal(map[string]string{"message": message}) // Any string can be encoded.
		return text
	}}
)

func (rc *receiver) otlp(w http.ResponseWriter, r *http.Request) {
	reply, err := rc.export(r)
	answerOTLP(w, r, reply, err)
}

// Unauthorized answers 401, in the form that the sender expects.
func Unauthorized(w http.ResponseWriter, r *http.Request, reason string) {
	if r.URL.Path == otlpPath {
		answerOTLP(w, r, nil, &refusal{http.StatusUnauthorized, reason})
	} else {
		http.Error(w, reason, http.StatusUnauthorized)
	}
}

// encodingOf returns protobuf, for the answer, if it does not know a request's encoding.
func encodingOf(r *http.Request) (encoding otlpEncoding, known bool) {
	media, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	if media == jsonType {
		return otlpJSON, true
	}
	return otlpProtobuf, media == protobuf
}

func answerOTLP(w http.ResponseWriter, r *http.Request, reply []byte, err error) {
	encoding, _ := encodingOf(r)
	w.Header().Set("Content-Type", encoding.media)
	if err != nil {
		refuse(w, err)
		reply = encoding.status(strings.ToValidUTF8(err.Error(), "?"))
	}
	_, _ = w.Write(reply)
}

// export takes a write, and returns the body of its full or partial success.
func (rc *receiver) export(r *http.Request) ([]byte, error) {
	encoding, known := encodingOf(r)
	if !known {
		return nil, rc.refuseWhole(&refusal{http.StatusUnsupportedMediaType,
			fmt.Sprintf("content type %.100q: send %s or %s", r.Header.Get("Content-Type"), protobuf, jsonType)})
	}
	receipt, err := rc.write(r, r.Header.Get("Content-Encoding"), func(body []byte, b *batch) (p parsed) {
		p.rejected, p.unreadable = encoding.parse(body, b)
		return p
	})
	rejected, unreadable := receipt.rejected, receipt.unreadable
	if err != nil && !errors.Is(err, errPartial) {
		return nil, err
	}
	if unreadable != nil {
		return nil, rc.refuseWhole(unreadable)
	}
	var response exportpb.ExportMetricsServiceResponse
	if n := rejected.n + receipt.Lost + receipt.Unwanted; n > 0 {
		response.PartialSuccess = &exportpb.ExportMetricsPartialSuccess{
			RejectedDataPoints: int64(n),
			ErrorMessage:       cmp.Or(receipt.Why, rejected.first, "this collector does not test their lines, or has too many metrics"),
		}
	}
	return encoding.marshal(&response)
}
