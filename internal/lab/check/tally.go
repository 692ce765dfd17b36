// Package check judges the record of a run against each promise.
package check

import (
	"io"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// A Tally is what remains of records once all has been judged that no fault could excuse. Its methods are safe for
// concurrent use.
type Tally struct{}

// NewTally returns an empty tally for a run of the scenario.
func NewTally(s *scenario.Scenario) *Tally { panic("unbuilt") }

// AddRoom takes in a room, admitted or not, whose speakers and probe have stopped. The record is not needed after.
func (t *Tally) AddRoom(r *record.Room) { panic("unbuilt") }

// AddAudience takes in an audience, after its read-back if it makes one.
func (t *Tally) AddAudience(a *record.Audience) { panic("unbuilt") }

// AddLag takes in the scheduling lag of one process of the lab.
func (t *Tally) AddLag(lag record.Histogram) { panic("unbuilt") }

// Save writes the tally, compressed.
func (t *Tally) Save(w io.Writer) error { panic("unbuilt") }

// Merge takes in a tally that another process saved.
func (t *Tally) Merge(r io.Reader) error { panic("unbuilt") }

// Judge returns the verdict on the run, given its faults.
func (t *Tally) Judge(run record.Run) *report.Report { panic("unbuilt") }
