package api

// Routes maps each "METHOD path" to its tag in openapi.yaml.
func Routes() map[string]string {
	tags := map[string]string{}
	for _, r := range new(server).routes() {
		tags[r.method+" "+r.path] = map[access]string{operators: "operator", responders: "responder", editors: "editor", readers: "reader", anyone: "public"}[r.access]
	}
	return tags
}

var Respond = respond

func ThroughCursor(ids []uint64) []uint64 { return servedOf(ids).ids(new(call)) }
