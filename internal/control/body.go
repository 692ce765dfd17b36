package control

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/danielgtaylor/huma/v2"

	"kiteline.dev/kiteline/internal/wire/api"
)

// huma decodes a body twice: into a map, which it checks against the schema, and into the handler's struct.
// Both must give the same value. They would differ for a field that is repeated, and for one whose name
// has another case, which only the struct takes for the same field. So both are refused.

func init() { huma.ValidateStrictCasing = true } // It offers only a global for that.

var strictJSON = huma.Format{Marshal: marshalToClient, Unmarshal: unmarshalStrictly}

// marshalToClient fails only for a value that cannot be encoded. huma panics at a failure, and a client that has gone is no bug.
func marshalToClient(w io.Writer, v any) error { return huma.DefaultJSONFormat.Marshal(heedless{w}, v) }

// A heedless writer reports no failure.
type heedless struct{ io.Writer }

func (h heedless) Write(p []byte) (int, error) {
	_, _ = h.Writer.Write(p)
	return len(p), nil
}

// escapes matches an escaped backslash, a surrogate pair and, as its only group, a surrogate that is alone.
var escapes = regexp.MustCompile(`(?i)\\\\|\\ud[89ab]..\\ud[c-f]..|(\\ud[89a-f]..)`)

// loneSurrogate returns the first in a JSON text, or nil.
func loneSurrogate(body []byte) []byte {
	if !bytes.Contains(body, []byte(`\u`)) { // An offer has none, and is too long to match for nothing.
		return nil
	}
	for _, escape := range escapes.FindAllSubmatch(body, -1) {
		if escape[1] != nil {
			return escape[1]
		}
	}
	return nil
}

func unmarshalStrictly(body []byte, v any) error {
	if !utf8.Valid(body) {
		return errors.New("the body is not UTF-8") // The decoder would replace the other bytes in silence.
	}
	if half := loneSurrogate(body); half != nil { // The decoder would replace that too, which could give two users one id.
		return fmt.Errorf("%s is half of a surrogate pair", half)
	}
	if err := json.Unmarshal(body, v); err != nil {
		return err
	}
	return refuseRepeats(body)
}

// refuseRepeats fails if any object in a valid JSON text has a field twice. It skips each string whole. A json.Decoder
// would unescape an offer's SDP, which took a sixth of a control node's time in a relay's failover.
func refuseRepeats(text []byte) error {
	var objects []map[string]bool // the fields of each one that is open
	var quoted []byte             // the last string
	for i := 0; i < len(text); i++ {
		switch text[i] {
		case '{':
			objects = append(objects, map[string]bool{})
		case '}':
			objects = objects[:len(objects)-1]
		case '"':
			quoted = firstString(text[i:])
			i += len(quoted) - 1
		case ':':
			var name string
			_ = json.Unmarshal(quoted, &name) // The text is valid.
			seen := objects[len(objects)-1]
			if seen[name] {
				return fmt.Errorf("the field %.40q is repeated", name)
			}
			seen[name] = true
		}
	}
	return nil
}

// firstString returns the valid JSON string with which a text opens, with its quotes.
func firstString(text []byte) []byte {
	for end := 0; ; {
		end += 1 + bytes.IndexByte(text[end+1:], '"')
		if backslashes := end - len(bytes.TrimRight(text[:end], `\`)); backslashes%2 == 0 {
			return text[:end+1]
		}
	}
}

// anyRouteParams are read before a request reaches its handler, so no operation need declare them.
var anyRouteParams = []string{cellParam, api.RelayParam, "access_token"}

// refuseUnread refuses input that the operation would not read, and whose sender would take it to have had an effect.
func refuseUnread(ctx huma.Context, next func(huma.Context)) {
	if refusal := unreadInput(ctx); refusal != nil {
		writeRefusal(ctx, refusal)
	} else {
		next(ctx)
	}
}

func unreadInput(ctx huma.Context) *api.Error {
	op := ctx.Operation()
	query, err := url.ParseQuery(ctx.URL().RawQuery)
	if err != nil {
		return refuse(api.BadRequest, "the URL's query is malformed: %.100v", err)
	}
	for name, values := range query {
		declared := slices.ContainsFunc(op.Parameters, func(p *huma.Param) bool { return p.In == "query" && p.Name == name })
		if !declared && !slices.Contains(anyRouteParams, name) {
			return refuse(api.BadRequest, "%s %s has no parameter %.40q", op.Method, op.Path, name)
		}
		if len(slices.Compact(values)) > 1 {
			return refuse(api.BadRequest, "the parameter %q has several values", name)
		}
	}
	if op.RequestBody != nil {
		return nil
	}
	const longestEmpty = 64 // Many clients send an empty object, or null, for no body.
	body, err := io.ReadAll(io.LimitReader(ctx.BodyReader(), longestEmpty+1))
	empty := slices.Contains([]string{"", "{}", "null"}, string(bytes.Join(bytes.Fields(body), nil)))
	if err != nil || !empty || len(body) > longestEmpty {
		return refuse(api.BadRequest,
			"%s %s takes no body, and has done nothing; GET /openapi.json says what each route takes", op.Method, op.Path)
	}
	return nil
}
