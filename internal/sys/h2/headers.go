package h2

import (
	"encoding/binary"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// A response's headers are literals (RFC 7541, section 6.2.2). A table for each connection would save 130 bytes a response,
// but it is never in the cache, and searching it took a tenth of a response's time.

// noTable tells the client that we keep no dynamic table, so that no change of its limit needs an answer.
const noTable = 0x20

// These are indexes in HPACK's static table.
const statusName, dateName = 8, 33

var staticNames = map[string]int{
	"Access-Control-Allow-Origin": 20, "Cache-Control": 24, "Content-Encoding": 26, "Content-Length": 28, "Content-Type": 31,
	"Date": dateName, "Vary": 59,
}

func appendHeaders(b []byte, status int, header http.Header) []byte {
	const ok = 0x80 | statusName // The static table has that name with 200.
	if status == http.StatusOK {
		b = append(b, ok)
	} else {
		b = appendField(b, statusName, "", strconv.Itoa(status))
	}
	if header["Date"] == nil {
		b = appendField(b, dateName, "", clock.HTTPDate(time.Now()))
	}
	for name, values := range header {
		index := staticNames[name]
		if index == 0 {
			name = strings.ToLower(name)
		}
		for _, value := range values {
			if !isHopByHop(name) && httpguts.ValidHeaderFieldValue(value) {
				b = appendField(b, index, name, value)
			}
		}
	}
	return b
}

// appendField spells out the name only if its index is 0.
func appendField(b []byte, index int, name, value string) []byte {
	if b = appendInteger(b, 4, index); index == 0 {
		b = append(appendInteger(b, 7, len(name)), name...)
	}
	return append(appendInteger(b, 7, len(value)), value...)
}

// appendInteger appends n with a prefix of so many bits, above which the first byte has zeros (section 5.1).
func appendInteger(b []byte, prefix, n int) []byte {
	if full := 1<<prefix - 1; n >= full {
		return binary.AppendUvarint(append(b, byte(full)), uint64(n-full))
	}
	return append(b, byte(n))
}
