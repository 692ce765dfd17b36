package control

import (
	"reflect"

	"github.com/danielgtaylor/huma/v2"

	"kiteline.dev/kiteline/internal/room"
)

// schemaName names a type in /openapi.json. Generated clients rely on these names, so they outlast a type's name in Go.
func schemaName(t reflect.Type, hint string) string {
	if t == reflect.TypeFor[room.Assignment]() {
		return "Post"
	}
	return huma.DefaultSchemaNamer(t, hint)
}
