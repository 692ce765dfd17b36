package admission

import (
	"testing"

	"kiteline.dev/kiteline/internal/room"
)

func TestWholeTracksAreBookedOnTheMixerAndTheStoresAndNotOnTheEdges(t *testing.T) {
	usual, whole := price(&room.Placement{}, 6), price(&room.Placement{Booking: room.Booking{WholeTracks: true}}, 6)
	for _, term := range []term{mixerBytes, storeCPU, storeBytes, feedBytes} {
		if whole[term] < 3*usual[term] {
			t.Errorf("term %d is %d with whole tracks, and %d without", term, whole[term], usual[term])
		}
	}
	if whole[edgeBytes] != usual[edgeBytes] {
		t.Errorf("the edges are booked for %d bytes a second, not %d", whole[edgeBytes], usual[edgeBytes])
	}
}
