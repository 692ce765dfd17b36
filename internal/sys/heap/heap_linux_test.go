package heap

import (
	"os"
	"regexp"
	"strconv"
	"testing"
)

// The runtime could map its heap anew at any release, which would drop our mark without a word.
func TestTheMarkCoversTheHeapAndTakesNoMemory(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("this kernel has no huge pages")
	}
	UseHugePages()
	const size = 64 << 20
	held = make([]byte, size)
	for i := 0; i < size; i += 4096 {
		held[i] = 1
	}
	maps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	resident := 0
	for _, mapping := range regexp.MustCompile(`(?s)\nRss: +(\d+) kB.*?VmFlags:([^\n]*)`).FindAllSubmatch(maps, -1) {
		if kB, _ := strconv.Atoi(string(mapping[1])); regexp.MustCompile(` hg\b`).Match(mapping[2]) {
			resident += kB << 10
		}
	}
	if resident < size/2 || resident > 4*size {
		t.Errorf("%d MB are resident in marked mappings, want about the %d that we touched", resident>>20, size>>20)
	}
}

var held []byte
