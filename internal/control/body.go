package control

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/danielgtaylor/huma/v2"
)

// huma decodes a body twice: into a map, which it checks against the schema, and into the handler's struct.
// Both must give the same value. They would differ for a field that is repeated, and for one whose name
// has another case, which only the struct takes for the same field. So both are refused.

func init() { huma.ValidateStrictCasing = true } // It offers only a global for that.

var strictJSON = huma.Format{Marshal: huma.DefaultJSONFormat.Marshal, Unmarshal: unmarshalStrictly}

func unmarshalStrictly(body []byte, v any) error {
	if err := json.Unmarshal(body, v); err != nil {
		return err
	}
	return refuseRepeats(json.NewDecoder(bytes.NewReader(body)))
}

// refuseRepeats reads one value of valid JSON, and fails if any object in it has a field twice.
func refuseRepeats(d *json.Decoder) error {
	opening, err := d.Token()
	if _, nested := opening.(json.Delim); !nested {
		return err
	}
	for seen := map[json.Token]bool{}; d.More(); {
		if opening == json.Delim('{') {
			name, _ := d.Token() // The text is valid.
			if seen[name] {
				return fmt.Errorf("the field %.40q is repeated", name)
			}
			seen[name] = true
		}
		if err := refuseRepeats(d); err != nil {
			return err
		}
	}
	_, err = d.Token()
	return err
}
