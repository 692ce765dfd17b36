package relay

import "testing"

func TestAPipeGivesBackTheBatchThatWasWrittenLast(t *testing.T) {
	p := &trunkPipe{full: make(chan []byte, 1)}
	first, last := make([]byte, 1), make([]byte, batchSize)
	p.keep(first)
	p.keep(last)
	p.keep(make([]byte, maxSpareBatch+1))
	if b := p.send(nil); len(b) != 0 || cap(b) != batchSize {
		t.Errorf("the next batch has %d bytes of %d", len(b), cap(b))
	}
}
