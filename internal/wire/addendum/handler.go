package addendum

import (
	"context"
	"encoding/gob"
	"fmt"
	"net/http"
	"slices"
)

// Handler answers [Upload]. It gives save at most one log for each room, with what the first attests.
func Handler(save func(context.Context, []Log) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var sent, logs []Log
		err := gob.NewDecoder(http.MaxBytesReader(w, r.Body, 3*MaxBytes)).Decode(&sent) // Short runs may be mostly header.
		for _, log := range sent {
			if i := slices.IndexFunc(logs, func(l Log) bool { return l.Room == log.Room }); i >= 0 {
				logs[i].Runs = append(logs[i].Runs, log.Runs...)
				logs[i].OffsetsApply = logs[i].OffsetsApply && log.OffsetsApply
			} else if logs = append(logs, log); len(logs) > MaxRooms {
				err = fmt.Errorf("an upload has at most %d rooms", MaxRooms)
				break
			}
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		} else if err := save(r.Context(), logs); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else {
			w.WriteHeader(http.StatusNoContent)
		}
	}
}
