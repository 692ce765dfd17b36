package rtmp

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/bluenviron/gortmplib/pkg/message"
)

func fromHex(text string) []byte {
	b, _ := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	return b
}

func TestAnyLegalFramingIsRead(t *testing.T) {
	const chunksOfTwo, audio = "02 000000 000004 01 00000000 00000002", "000003 08 01000000"
	asked := record(func(c *Conn) { askToPublish(c, "live", "key") })
	for name, c := range map[string]struct{ sent, want string }{
		"stream 64":       {"0000 000005" + audio + "af01aa 810000 000002 af01bb", "5ms aa, 7ms bb"},
		"interleaved":     {chunksOfTwo + "01ffff 000005" + audio + "af01 00ff 000006" + audio + "af01 c1ffff aa c0ff bb", "5ms aa, 6ms bb"},
		"bare after full": {"04 000014" + audio + "af01aa c4 af01bb", "20ms aa, 40ms bb"},
		"long time twice": {chunksOfTwo + "04 ffffff" + audio + "0112a880 af01 c4 0112a880 aa", "5h0m0s aa"},
		"long time once":  {chunksOfTwo + "04 ffffff" + audio + "0112a880 af01 c4 aa", "5h0m0s aa"},
		"an abort":        {chunksOfTwo + "04 000001" + audio + "af01 42 000000 000004 02 0000 c2 0004 c4 af01 c4 bb", "2ms bb"},
		"enhanced H.264":  {"06 000001 000009 09 01000000 91 61766331 000002 aa 46 000001 000006 09 a3 61766331 bb", "3ms aa, 2ms bb"},
		"enhanced AAC":    {"04 000001 000006 08 01000000 94 6d703461 00 c4 91 6d703461 aa", "2ms aa"},
		"an aggregate": {
			"04 000064 000024 16 01000000 08 000003 00000100 000000 af01aa 0000000e 08 000003 00000300 000000 af01bb 0000000e",
			"100ms aa, 102ms bb",
		},
	} {
		packets, err := receive(after(asked, fromHex(c.sent)))
		var got []string
		for _, p := range packets {
			got = append(got, fmt.Sprintf("%v %x", p.DTS+p.Offset, p.Data))
		}
		if strings.Join(got, ", ") != c.want || !errors.Is(err, io.EOF) {
			t.Errorf("%s: %v, and then %v", name, got, err)
		}
	}
}

func TestACommandMayHaveAnyTypeOfValue(t *testing.T) {
	const date, longString, typedObject = "0001 61 0b 0000000000000000 0000", "0001 62 0c 00000001 78", "0001 63 10 0001 54 000009"
	connect := fromHex("02 0007 636f6e6e656374 00 3ff0000000000000 03" + date + longString + typedObject + "0003 617070 02 0003 6b6579 000009")
	_, key, err := Accept(after(record(func(c *Conn) {
		_ = c.write(commandChunks, message.TypeCommandAMF0, 0, 0, connect)
		_ = c.command(0, "publish", 5.0, nil, "")
	})))
	if key != "key" {
		t.Errorf("the key is %q, %v", key, err)
	}
}
