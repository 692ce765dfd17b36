package h2

import (
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/net/http2/hpack"
)

func TestHeadersDecodeWithNoTable(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusNotFound} {
		for _, size := range []int{0, 126, 127, 128, 254, 255, 20_000} {
			want := http.Header{"X" + strings.Repeat("x", size): {"one", strings.Repeat("v", size)}}
			for name := range staticNames {
				want.Set(name, name+strings.Repeat("v", size))
			}
			sent := want.Clone()
			sent.Set("Connection", "close")
			fields, err := hpack.NewDecoder(0, nil).DecodeFull(appendHeaders([]byte{noTable}, status, sent))
			if err != nil || fields[0] != (hpack.HeaderField{Name: ":status", Value: strconv.Itoa(status)}) {
				t.Fatalf("%.200v: %v", fields, err)
			}
			got := http.Header{}
			for _, field := range fields[1:] {
				if got.Add(field.Name, field.Value); field.Name != strings.ToLower(field.Name) {
					t.Errorf("%s is not in lower case", field.Name)
				}
			}
			if diff := cmp.Diff(want, got); diff != "" {
				t.Errorf("%.500s", diff)
			}
		}
	}
}
